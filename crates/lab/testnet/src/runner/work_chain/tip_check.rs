//! Judges from a node's own log whether its tip ever left the certified chain.

use std::{collections::BTreeMap, time::UNIX_EPOCH};

use anyhow::{Context, Result};
use humantime_serde::re::humantime::parse_rfc3339;
use pawl_certificate::{BlockId, Hash};

/// A node logs this for each block that it connects, and for the parent of each that it disconnects.
const TIP_MARKER: &str = "UpdateTip: new best=";
/// A node logs this once per start.
const START_MARKER: &str = "Using data directory";

#[derive(Debug, Default, PartialEq)]
pub(super) struct TipCheck {
    /// The changes of the tip after the first report of finality.
    pub change_count: u64,
    /// Describes the first change that left the certified chain.
    pub violation: Option<String>,
}

/// Returns the Unix time in microseconds and the new tip.
fn parse_tip_change(line: &str) -> Option<(u64, BlockId)> {
    let time = parse_rfc3339(line.split(' ').next()?).ok()?.duration_since(UNIX_EPOCH).ok()?;
    let mut fields = line.split_once(TIP_MARKER)?.1.split(' ');
    let hash = fields.next()?.parse().ok()?;
    let height = fields.next()?.strip_prefix("height=")?.parse().ok()?;
    Some((time.as_micros() as u64, BlockId { height, hash }))
}

/// `reports` has the Unix time in microseconds at which pawl reported each pivot block final, in order.
pub(super) fn check_tip_changes(log: &str, reports: &[(u64, BlockId)]) -> Result<TipCheck> {
    let (mut check, mut reports) = (TipCheck::default(), reports.iter().peekable());
    let (mut active_chain, mut pivot) = (BTreeMap::<u64, Hash>::new(), None::<BlockId>);
    // `None` after a start, at which a node may have lost blocks.
    let mut previous_height = None;
    for line in log.lines() {
        if line.contains(START_MARKER) {
            previous_height = None;
        }
        // A power loss can tear a line, and leave zeros before the next.
        let line = line.rsplit('\0').next().unwrap_or(line);
        if !(line.contains(TIP_MARKER) && line.contains(" version=")) {
            continue;
        }
        let (time_us, tip) =
            parse_tip_change(line).with_context(|| format!("cannot parse {line:?}"))?;
        while let Some((_, block)) = reports.next_if(|(report_us, _)| *report_us <= time_us) {
            pivot = pivot.max(Some(*block));
        }
        let had_pivot = pivot.is_some_and(|pivot| {
            previous_height >= Some(pivot.height)
                && active_chain.get(&pivot.height) == Some(&pivot.hash)
        });
        active_chain.split_off(&tip.height);
        active_chain.insert(tip.height, tip.hash);
        previous_height = Some(tip.height);
        let Some(pivot) = pivot else { continue };
        check.change_count += 1;
        if active_chain.get(&pivot.height).map_or(had_pivot, |hash| *hash != pivot.hash) {
            let BlockId { height, hash } = pivot;
            check.violation.get_or_insert_with(|| {
                format!("its tip left the final block {hash} at height {height}: {line}")
            });
        }
    }
    Ok(check)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: (u8, u64) = (0, 0);

    /// One line per second, of which each is the first byte of a hash and a height. Block 2 at height
    /// 2 is final from second 3.
    fn check_changes(changes: &[(u8, u64)]) -> TipCheck {
        let format_line = |(second, &(byte, height)): (usize, &(u8, u64))| match (byte, height) {
            START => format!("1970-01-01T00:00:{second:02}.000000Z {START_MARKER} x\n"),
            _ => format!(
                "1970-01-01T00:00:{second:02}.000000Z {TIP_MARKER}{} height={height} version=0x20000000\n",
                const_hex::encode([byte; 32])
            ),
        };
        let log = String::from_iter(
            [(1, 1), (2, 2), (3, 3)].iter().chain(changes).enumerate().map(format_line),
        );
        check_tip_changes(&log, &[(2_500_000, BlockId { height: 2, hash: Hash([2; 32]) })]).unwrap()
    }

    #[test]
    fn reorg_above_the_checkpoint_and_catch_up_after_a_restart_pass() {
        let check = check_changes(&[(2, 2), (4, 3), START, (1, 1), (2, 2), (4, 3)]);
        assert_eq!(check, TipCheck { change_count: 5, violation: None });
    }

    #[test]
    fn disconnection_of_a_final_block_fails_even_if_it_returns() {
        assert!(check_changes(&[(2, 2), (1, 1), (2, 2), (3, 3)]).violation.is_some());
    }

    #[test]
    fn conflicting_block_after_a_restart_fails() {
        assert!(check_changes(&[START, (1, 1), (9, 2)]).violation.is_some());
    }
}
