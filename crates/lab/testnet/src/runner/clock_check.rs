//! Compares a host's clock with those of other hosts, and notices when it stalls or is stepped.
//!
//! The hosts exchange only datagrams of four integers, to which the answer is the time.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::hash_value;
use tokio::{net::UdpSocket, sync::oneshot, time::interval};

use crate::{
    clock::get_unix_time,
    hosts::get_listen_address,
    measurement::HostLoss,
    scenario::{HOST_CLOCK_ERROR, RunSettings},
};

/// The hosts with which one host compares its clock.
const MAX_REFERENCE_COUNT: usize = 6;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The least time for the comparison, for a host that starts late or resumes.
const MIN_CHECK_DURATION: Duration = Duration::from_secs(5);
/// Two clocks that are this close to the majority's differ by at most [`HOST_CLOCK_ERROR`].
const MAX_OFFSET_US: i64 = HOST_CLOCK_ERROR.as_micros() as i64 / 2;
/// A slower answer is no evidence that two clocks agree.
const MAX_ROUND_TRIP_US: i64 = 500_000;
/// A host that does not run for this long misses the times of its faults and samples.
pub(super) const MAX_STALL: Duration = Duration::from_secs(10);

#[derive(BorshSerialize, BorshDeserialize)]
struct Probe {
    /// Differs between runs with different settings, whose hosts ignore each other.
    run_id: [u8; 8],
    reference_index: u32,
    request_time_us: i64,
    /// 0 in a request, which therefore has the size of its reply.
    reply_time_us: i64,
}

/// One comparison. The true offset is within half of `round_trip_us` of `offset_us`.
#[derive(Clone, Copy)]
struct Comparison {
    offset_us: i64,
    round_trip_us: i64,
}

#[derive(Debug, PartialEq)]
pub(super) enum ClockVerdict {
    Agrees,
    /// The message says by how much.
    Differs(String),
    /// The message says how many hosts answered.
    Unknown(String),
}

pub(super) struct ClockService {
    socket: UdpSocket,
    run_id: [u8; 8],
    references: Vec<SocketAddr>,
    /// The Unix time at which the verdict is `Unknown`.
    deadline: Duration,
    read_clock: fn() -> Duration,
}

/// Returns the verdict once the majority of this host and its `reference_count` references decides it.
fn judge_clock(comparisons: &[Comparison], reference_count: usize) -> Option<ClockVerdict> {
    let agrees = |it: &&Comparison| {
        it.offset_us.abs() <= MAX_OFFSET_US && it.round_trip_us <= MAX_ROUND_TRIP_US
    };
    if 2 * (comparisons.iter().filter(agrees).count() + 1) > reference_count + 1 {
        return Some(ClockVerdict::Agrees);
    }
    let differs = |it: &&Comparison| it.offset_us.abs() - it.round_trip_us / 2 > MAX_OFFSET_US;
    let offsets_ms =
        Vec::from_iter(comparisons.iter().filter(differs).map(|it| it.offset_us / 1000));
    (2 * offsets_ms.len() > reference_count).then(|| {
        ClockVerdict::Differs(format!(
            "the clocks of {} of {reference_count} other hosts are ahead of this host's by \
             {offsets_ms:?} ms, and the limit is {} ms either way",
            offsets_ms.len(),
            MAX_OFFSET_US / 1000
        ))
    })
}

impl ClockService {
    /// Binds the UDP port after the base port.
    pub async fn bind(settings: &RunSettings, host_index: usize) -> Result<Self> {
        let RunSettings { hosts, base_port, start_unix_ms, .. } = settings;
        let get_address = |index| SocketAddr::new(hosts.get_address(index), base_port + 1);
        let address = get_listen_address(get_address(host_index));
        let socket = UdpSocket::bind(address).await;
        let (host_count, hash) =
            (hosts.get_count(), hash_value("pawl/test-run", &serde_json::to_vec(settings)?));
        let group_size = host_count.min(MAX_REFERENCE_COUNT + 1);
        let get_reference =
            |rank| get_address((host_index + rank * host_count / group_size) % host_count);
        Ok(Self {
            socket: socket.with_context(|| format!("cannot listen on UDP address {address}"))?,
            run_id: *hash.0.first_chunk().expect("a hash has 32 bytes"),
            references: (1..group_size).map(get_reference).collect(),
            deadline: Duration::from_millis(*start_unix_ms)
                .max(get_unix_time() + MIN_CHECK_DURATION),
            read_clock: get_unix_time,
        })
    }

    fn read_time_us(&self) -> i64 {
        (self.read_clock)().as_micros() as i64
    }

    async fn send_probe(&self, probe: &Probe, address: SocketAddr) {
        let bytes = borsh::to_vec(probe).expect("a probe is plain data");
        // An unreachable host is one that does not answer.
        drop(self.socket.send_to(&bytes, address).await);
    }

    /// Answers requests until a reply arrives, and returns that with its reference's index.
    async fn receive_comparison(&self) -> (u32, Comparison) {
        let mut buffer = [0; 64];
        loop {
            let Ok((length, address)) = self.socket.recv_from(&mut buffer).await else { continue };
            let time_us = self.read_time_us();
            let Ok(probe) = Probe::try_from_slice(&buffer[..length]) else { continue };
            let Probe { run_id, reference_index, request_time_us, reply_time_us } = probe;
            if run_id != self.run_id || reply_time_us < 0 {
                continue;
            }
            if reply_time_us == 0 {
                self.send_probe(&Probe { reply_time_us: time_us, ..probe }, address).await;
            } else if (0..=time_us).contains(&request_time_us)
                && (reference_index as usize) < self.references.len()
            {
                let offset_us = reply_time_us - request_time_us.midpoint(time_us);
                let round_trip_us = time_us - request_time_us;
                return (reference_index, Comparison { offset_us, round_trip_us });
            }
        }
    }

    async fn compare_clocks(&self) -> ClockVerdict {
        let (mut fastest, mut timer) = (HashMap::new(), interval(PROBE_INTERVAL));
        let reference_count = self.references.len();
        loop {
            let comparisons = Vec::from_iter(fastest.values().copied());
            if let Some(verdict) = judge_clock(&comparisons, reference_count) {
                return verdict;
            }
            if get_unix_time() >= self.deadline {
                return ClockVerdict::Unknown(format!(
                    "{} of {reference_count} other hosts with equal settings answered, too few or \
                     too slowly",
                    comparisons.len()
                ));
            }
            tokio::select! {
                _ = timer.tick() => for (reference_index, &address) in (0..).zip(&self.references) {
                    let (run_id, request_time_us) = (self.run_id, self.read_time_us());
                    let probe = Probe { run_id, reference_index, request_time_us, reply_time_us: 0 };
                    self.send_probe(&probe, address).await;
                },
                (reference_index, comparison) = self.receive_comparison() => {
                    let entry = fastest.entry(reference_index).or_insert(comparison);
                    if comparison.round_trip_us < entry.round_trip_us {
                        *entry = comparison;
                    }
                }
            }
        }
    }

    /// Sends the verdict on this host's clock, and answers the other hosts until it is cancelled.
    pub async fn run(self, verdict: oneshot::Sender<ClockVerdict>) {
        drop(verdict.send(self.compare_clocks().await));
        loop {
            self.receive_comparison().await;
        }
    }
}

/// Compares successive readings of the wall clock and the monotonic clock.
pub(super) struct StallDetector {
    previous: (Instant, Duration),
}

impl StallDetector {
    pub fn new() -> Self {
        Self { previous: (Instant::now(), get_unix_time()) }
    }

    /// Returns why the time since the previous call disqualifies this host.
    pub fn detect_stall(&mut self) -> Option<HostLoss> {
        let (instant, unix_time) = (Instant::now(), get_unix_time());
        // A preemption between the two readings would look like a step.
        if instant.elapsed() > HOST_CLOCK_ERROR / 10 {
            return None;
        }
        self.add_reading(instant, unix_time)
    }

    fn add_reading(&mut self, instant: Instant, unix_time: Duration) -> Option<HostLoss> {
        let previous = std::mem::replace(&mut self.previous, (instant, unix_time));
        let elapsed = instant - previous.0;
        let step = unix_time.abs_diff(previous.1 + elapsed);
        if step > HOST_CLOCK_ERROR {
            let reason = format!("its wall clock was stepped by {step:.1?}");
            return Some(HostLoss { reason, has_valid_records: false });
        }
        (elapsed > MAX_STALL).then(|| HostLoss {
            reason: format!("it did not run for {elapsed:.0?}"),
            has_valid_records: true,
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// A clock and a run id.
    type Host = (fn() -> Duration, u8);

    /// Returns the verdicts of `hosts`, all of which compare with all.
    async fn compare_hosts(hosts: &[Host]) -> Vec<ClockVerdict> {
        let bind_socket = async |_| UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let sockets = join_all(hosts.iter().map(bind_socket)).await;
        let addresses = Vec::from_iter(sockets.iter().map(|it| it.local_addr().unwrap()));
        let start_service = |(socket, &(read_clock, run_id)): (UdpSocket, _)| {
            let own_address = socket.local_addr().unwrap();
            let references = addresses.iter().copied().filter(|it| *it != own_address).collect();
            let (run_id, deadline) = ([run_id; 8], get_unix_time() + MIN_CHECK_DURATION);
            let (sender, receiver) = oneshot::channel();
            let service = ClockService { socket, run_id, references, deadline, read_clock };
            tokio::spawn(service.run(sender));
            async { receiver.await.unwrap() }
        };
        join_all(sockets.into_iter().zip(hosts).map(start_service)).await
    }

    #[tokio::test]
    async fn only_the_host_with_a_wrong_clock_or_other_settings_fails_the_check() {
        let read_fast_clock = || get_unix_time() + Duration::from_millis(400);
        let correct: Host = (get_unix_time, 1);
        let hosts = [correct, correct, correct, (read_fast_clock, 1), (get_unix_time, 2)];
        let [agreeing @ .., fast, other] = &compare_hosts(&hosts).await[..] else { unreachable!() };
        assert!(agreeing.iter().all(|it| *it == ClockVerdict::Agrees), "{agreeing:?}");
        assert!(matches!(fast, ClockVerdict::Differs(_)), "{fast:?}");
        assert!(
            matches!(other, ClockVerdict::Unknown(it) if it.starts_with("0 of 4")),
            "{other:?}"
        );
    }

    #[test]
    fn slow_answer_decides_nothing_that_its_delay_could_explain() {
        let judge =
            |offset_us, round_trip_us| judge_clock(&[Comparison { offset_us, round_trip_us }], 1);
        assert_eq!(judge(100_000, 200_000), Some(ClockVerdict::Agrees));
        assert_eq!(judge(0, 4_000_000), None);
        assert_eq!(judge(2_000_000, 4_000_000), None);
        assert!(matches!(judge(-3_000_000, 4_000_000), Some(ClockVerdict::Differs(_))));
    }

    #[test]
    fn stall_keeps_the_records_valid_and_a_step_does_not() {
        let detect = |monotonic_s, wall_s| {
            let mut detector = StallDetector::new();
            let (instant, unix_time) = detector.previous;
            let [monotonic, wall] = [monotonic_s, wall_s].map(Duration::from_secs);
            let loss = detector.add_reading(instant + monotonic, unix_time + wall);
            loss.map(|it| it.has_valid_records)
        };
        assert_eq!([detect(9, 9), detect(11, 11)], [None, Some(true)]);
        assert_eq!([detect(1, 2), detect(1, 0)], [Some(false); 2]);
    }
}
