//! The report as text for a terminal.

use std::fmt;

use super::{MAX_LISTED_COUNT, Report, host_outputs::LostHost, interval::IntervalReport};

fn write_interval(
    formatter: &mut fmt::Formatter<'_>,
    name: &str,
    interval: &IntervalReport,
) -> fmt::Result {
    let IntervalReport { deposit_count, excess_wait_s: wait, pivot_wait_s: pivot_wait, .. } =
        interval;
    writeln!(
        formatter,
        "{name} ({:.0} to {:.0} s): {deposit_count} deposits; wait beyond the delay p50 {:.2} s, \
         p99 {:.2} s, max {:.2} s; from the pivot block p99 {:.2} s",
        interval.start_s, interval.end_s, wait.p50, wait.p99, wait.max, pivot_wait.p99
    )?;
    if let Some(overload) = &interval.overload {
        writeln!(
            formatter,
            "  at {:.1} times the capacity, {:.0}% of it became final; recovery took {:.1} s, and \
             the backlog of {} transfers needs {:.1} s",
            overload.load_factor,
            100.0 * overload.final_share_of_capacity,
            overload.recovery_s,
            overload.backlog_count,
            overload.ideal_recovery_s
        )?;
    }
    let roles = [("signers", &interval.signers), ("non-signers", &interval.non_signers)];
    for (role, nodes) in roles.into_iter().filter(|(_, nodes)| nodes.node_count > 0) {
        let (cpu, memory) = (nodes.cpu_ms_per_s, nodes.peak_rss_mib);
        writeln!(
            formatter,
            "  {} {role}, median and maximum: CPU {:.1} and {:.1} ms/s, memory {:.1} and {:.1} MiB, \
             sent {:.1} and {:.1} KiB/s",
            nodes.node_count,
            cpu.p50,
            cpu.max,
            memory.p50,
            memory.max,
            nodes.sent_kib_per_s.p50,
            nodes.sent_kib_per_s.max
        )?;
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_interval(formatter, "whole run", &self.run)?;
        for (name, window) in &self.windows {
            write_interval(formatter, name, window)?;
        }
        let run = &self.run;
        writeln!(
            formatter,
            "credited {} of {}; {} blocks, {} checkpoints, {} handoffs; deepest reorg {}",
            self.credited_count,
            run.deposit_count,
            run.block_count,
            run.checkpoint_count,
            run.handoff_count,
            run.max_reorg_depth.map_or("unknown".into(), |depth| depth.to_string())
        )?;
        for expectation in self.expectations.iter().filter(|expectation| expectation.is_met) {
            writeln!(formatter, "met: {expectation}")?;
        }
        for (label, lines) in [("note", &self.notes), ("VIOLATION", &self.violations)] {
            lines.iter().try_for_each(|line| writeln!(formatter, "{label}: {line}"))?;
        }
        for LostHost { host_index, reason, node_count, seats } in
            self.lost_hosts.iter().take(MAX_LISTED_COUNT)
        {
            writeln!(
                formatter,
                "LOST: host {host_index}, with {node_count} nodes and {seats} seats: {reason}"
            )?;
        }
        write!(formatter, "{}", if self.passed { "passed" } else { "FAILED" })?;
        if self.lost_host_count > 0 {
            let Self { lost_host_count, host_count, .. } = self;
            let judged_count = host_count - lost_host_count;
            write!(
                formatter,
                " on {judged_count} of {host_count} hosts, with no claim about the {lost_host_count} lost"
            )?;
        }
        Ok(())
    }
}
