//! Compares the report's numbers with a scenario's bounds.

use serde::Serialize;
use serde_json::Value;

use crate::scenario::Bounds;

#[derive(Debug, Serialize)]
pub struct Expectation {
    pub path: String,
    #[serde(flatten)]
    pub bounds: Bounds,
    /// `None` if the report has no number at `path`; an infinite wait and NaN are none either.
    pub actual: Option<f64>,
    pub is_met: bool,
}

impl Expectation {
    pub fn evaluate(report: &Value, path: &str, bounds: &Bounds) -> Self {
        let actual = path.split('.').try_fold(report, Value::get).and_then(Value::as_f64);
        let is_met = actual.is_some_and(|actual| {
            bounds.min.is_none_or(|min| actual >= min) && bounds.max.is_none_or(|max| actual <= max)
        });
        Self { path: path.into(), bounds: bounds.clone(), actual, is_met }
    }
}

impl std::fmt::Display for Expectation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.actual {
            Some(actual) => write!(formatter, "{} is {}", self.path, (actual * 1e3).round() / 1e3)?,
            None => write!(
                formatter,
                "{} is infinite, has no sample or is not in the report",
                self.path
            )?,
        }
        let bounds = [("at least", self.bounds.min), ("at most", self.bounds.max)];
        let bounds =
            bounds.iter().filter_map(|(name, bound)| Some(format!("{name} {}", (*bound)?)));
        write!(formatter, ", expected {}", bounds.collect::<Vec<_>>().join(" and "))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_finite_number_within_bounds_passes() {
        let report = json!({"wait": {"low": 0.5, "p50": 2.0, "p99": 9.0, "max": f64::INFINITY}});
        let bounds = Bounds { min: Some(1.0), max: Some(5.0) };
        let paths = ["wait.low", "wait.p50", "wait.p99", "wait.max", "wait.typo", "wait"];
        let results = paths.map(|path| Expectation::evaluate(&report, path, &bounds).is_met);
        assert_eq!(results, [false, true, false, false, false, false]);
    }
}
