//! `--set NAME=VALUE`: parameters by the names that a genesis file gives them.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::Parameters;
use serde_json::{Value, json};

/// Returns `parameters` with each of `assignments` applied. A duration may be named without its `_ms`,
/// and then needs a unit. The caller validates the result.
pub fn assign_parameters(parameters: Parameters, assignments: &[String]) -> Result<Parameters> {
    let mut fields = list_fields(&parameters);
    for assignment in assignments {
        assign_field(&mut fields, assignment).with_context(|| format!("--set {assignment}"))?;
    }
    let mut object = json!({});
    for (name, value) in fields {
        *name.split('.').fold(&mut object, |object, key| &mut object[key]) = value;
    }
    serde_json::from_value(object).context("--set")
}

/// Returns every parameter by its dotted name, also those that JSON omits because they are zero.
pub fn list_fields(parameters: &Parameters) -> BTreeMap<String, Value> {
    let nonzero = Parameters {
        is_test_network: true,
        min_confirmation_count: 1,
        tolerated_reorg_count: 1,
        ..Parameters::DEFAULT
    };
    let mut fields = flatten_parameters(&Parameters::VERSION_1);
    fields.extend(flatten_parameters(&nonzero));
    for value in fields.values_mut() {
        *value = if value.is_boolean() { false.into() } else { 0.into() };
    }
    fields.extend(flatten_parameters(parameters));
    fields
}

/// Returns the value of the parameter `name`, with a unit if it is a duration.
pub fn format_field(name: &str, value: &Value) -> String {
    match value.as_u64().filter(|_| name.ends_with("_ms")) {
        Some(value) => {
            format!("{value} ({})", humantime::format_duration(Duration::from_millis(value)))
        }
        None => value.to_string(),
    }
}

fn flatten_parameters(parameters: &Parameters) -> BTreeMap<String, Value> {
    let mut fields = BTreeMap::new();
    for (name, value) in json!(parameters).as_object().expect("a struct is an object") {
        match value.as_object() {
            Some(group) => fields
                .extend(group.iter().map(|(key, value)| (format!("{name}.{key}"), value.clone()))),
            None => fields.extend([(name.clone(), value.clone())]),
        }
    }
    fields
}

fn assign_field(fields: &mut BTreeMap<String, Value>, assignment: &str) -> Result<()> {
    let (name, text) = assignment.split_once('=').context("expected NAME=VALUE")?;
    let (name, text) = (name.trim(), text.trim());
    let Some(full_name) =
        [name.to_string(), format!("{name}_ms")].into_iter().find(|it| fields.contains_key(it))
    else {
        bail!(
            "unknown parameter; the names are {}",
            Vec::from_iter(fields.keys().cloned()).join(", ")
        );
    };
    ensure!(name != "revision", "revision counts the changes, and cannot be set");
    let value = match (&fields[&full_name], text.parse::<u64>()) {
        (Value::Bool(_), _) => text.parse::<bool>()?.into(),
        (Value::String(_), Ok(number)) => number.to_string().into(),
        (_, Ok(number)) if name == full_name => number.into(),
        _ if full_name.ends_with("_ms") => {
            let duration =
                humantime::parse_duration(text).context("expected a duration such as 90s or 7d")?;
            ensure!(
                duration.subsec_nanos().is_multiple_of(1_000_000),
                "expected whole milliseconds"
            );
            u64::try_from(duration.as_millis()).context("the duration is too long")?.into()
        }
        _ => bail!("expected an unsigned integer"),
    };
    fields.insert(full_name, value);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign_parameter(assignment: &str) -> Result<Parameters> {
        assign_parameters(Parameters::DEFAULT, &[assignment.into()])
    }

    #[test]
    fn durations_take_units() {
        for assignment in
            ["stake.lock_time=30d", "stake.lock_time_ms=30 days", "stake.lock_time_ms=2592000000"]
        {
            assert_eq!(assign_parameter(assignment).unwrap().stake.lock_time_ms, 2_592_000_000);
        }
    }

    #[test]
    fn ambiguous_and_unknown_assignments_are_refused() {
        for (assignment, expected) in [
            ("stake.lock_time=30", "expected a duration"),
            ("term_length=1h", "unsigned integer"),
            ("stake=1", "unknown parameter"),
            ("revision=4294967295", "cannot be set"),
            ("confirmation_delay=1us", "whole milliseconds"),
        ] {
            let message = format!("{:#}", assign_parameter(assignment).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn other_parameters_keep_their_values() {
        for parameters in [Parameters::VERSION_1, Parameters::DEFAULT] {
            assert_eq!(assign_parameters(parameters, &[]).unwrap(), parameters);
        }
        assert!(assign_parameter("is_test_network=true").unwrap().is_test_network);
    }
}
