//! Scenarios: their file format, validation, and resolution into a plan for concrete nodes.

mod fault;
mod plan;
mod schema;
mod transactions;
mod validation;
mod work_chain;

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
pub use fault::*;
pub use plan::*;
pub use schema::*;
pub use transactions::*;
pub use work_chain::*;

/// Copies the keys of `overrides` into `table`, descending into the tables that both have.
fn merge_table(table: &mut toml::Table, overrides: toml::Table) {
    for (key, value) in overrides {
        match (table.get_mut(&key), value) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(value)) => {
                merge_table(inner, value)
            }
            (_, value) => drop(table.insert(key, value)),
        }
    }
}

impl Scenario {
    /// Reads and validates a file. Each of `overrides` is a TOML assignment that replaces a value.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self> {
        let text = crate::files::read_text(path)?;
        let mut scenario = Self::parse_toml(&text, overrides)
            .with_context(|| format!("invalid scenario {}", path.display()))?;
        if let (Some(trace), Some(directory)) = (&mut scenario.traffic.trace, path.parent()) {
            *trace = directory.join(&trace);
        }
        Ok(scenario)
    }

    pub fn parse_toml(text: &str, overrides: &[String]) -> Result<Self> {
        let mut table: toml::Table = text.parse()?;
        for assignment in overrides {
            merge_table(
                &mut table,
                assignment.parse().with_context(|| format!("--set {assignment}"))?,
            );
        }
        let version = table.get("version").and_then(toml::Value::as_integer);
        ensure!(version == Some(SCENARIO_VERSION.into()), "version must be {SCENARIO_VERSION}");
        let scenario: Self = serde_path_to_error::deserialize(table)
            .map_err(|error| anyhow!("{}: {}", error.path(), error.inner().message()))?;
        scenario.validate()?;
        Ok(scenario)
    }
}
