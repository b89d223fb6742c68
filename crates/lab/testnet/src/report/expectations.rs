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
    /// `actual` for display. It has enough digits to compare with each bound as `actual` does.
    pub rounded_actual: Option<f64>,
    pub is_met: bool,
}

const MIN_SIGNIFICANT_DIGITS: usize = 4;

/// Rounds only the fraction of `actual`.
fn round_actual(actual: f64, bounds: &Bounds) -> f64 {
    let compare_with_bounds =
        |value: f64| [bounds.min, bounds.max].map(|bound| value.partial_cmp(&bound?));
    let leading_exponent = actual.abs().log10().floor();
    let min_decimal_count = (MIN_SIGNIFICANT_DIGITS as f64 - 1.0 - leading_exponent) as usize;
    (min_decimal_count..=f64::DIGITS as usize)
        .filter_map(|decimal_count| format!("{actual:.decimal_count$}").parse().ok())
        .find(|rounded| compare_with_bounds(*rounded) == compare_with_bounds(actual))
        .unwrap_or(actual)
}

impl Expectation {
    pub fn evaluate(report: &Value, path: &str, bounds: &Bounds) -> Self {
        let actual = path.split('.').try_fold(report, Value::get).and_then(Value::as_f64);
        let is_met = actual.is_some_and(|actual| {
            bounds.min.is_none_or(|min| actual >= min) && bounds.max.is_none_or(|max| actual <= max)
        });
        let rounded_actual = actual.map(|actual| round_actual(actual, bounds));
        Self { path: path.into(), bounds: bounds.clone(), actual, rounded_actual, is_met }
    }
}

impl std::fmt::Display for Expectation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.rounded_actual {
            Some(actual) => write!(formatter, "{} is {actual}", self.path)?,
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

    #[test]
    fn rounding_never_hides_on_which_side_of_a_bound_a_value_is() {
        for (actual, max, expected) in [
            (0.000_412_345, 0.0001, "value is 0.0004123, expected at most 0.0001"),
            (5.000_012_3, 5.0, "value is 5.00001, expected at most 5"),
            (4.999_987_6, 5.0, "value is 4.99999, expected at most 5"),
            (123_456.7, 5.0, "value is 123457, expected at most 5"),
            (0.0, 5.0, "value is 0, expected at most 5"),
        ] {
            let bounds = Bounds { min: None, max: Some(max) };
            let expectation = Expectation::evaluate(&json!({"value": actual}), "value", &bounds);
            assert_eq!(expectation.to_string(), expected);
        }
    }
}
