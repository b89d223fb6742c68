//! The queue against a model of links that share one downlink.

use std::collections::HashSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STEP: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Host {
    has_vote_links: bool,
    received_items: HashSet<Item>,
    requests: Vec<(ConnectionId, RequestId, Request)>,
}

impl FetchHost for Host {
    fn is_trusted(&self, _: ConnectionId) -> bool {
        false
    }

    fn is_vote_link(&self, _: ConnectionId) -> bool {
        self.has_vote_links
    }

    fn retain_missing(&self, items: &mut Vec<Item>, _: Need) {
        items.retain(|item| !self.received_items.contains(item));
    }

    fn accepts_gossip(&mut self, _: ConnectionId, _: bool) -> bool {
        true
    }

    fn send_request(&mut self, connection: ConnectionId, id: RequestId, request: Request) {
        self.requests.push((connection, id, request));
    }
}

struct Model {
    queue: FetchQueue,
    host: Host,
    now: Duration,
    bytes_per_second: f64,
    item_bytes: u32,
    /// By link. One without a round trip answers nothing.
    round_trips: Vec<Option<Duration>>,
    idle_at: Duration,
    /// The item count of each response, by its time of arrival.
    responses: BTreeMap<(Duration, ConnectionId, RequestId), usize>,
    received_count: usize,
    item_count: u64,
}

impl Model {
    fn new(round_trips: Vec<Option<Duration>>, bytes_per_second: f64, item_bytes: u32) -> Self {
        let (host, now, idle_at, responses, received_count, item_count) = Default::default();
        let queue = FetchQueue::new(Duration::from_millis(100));
        Self {
            queue,
            host,
            now,
            bytes_per_second,
            item_bytes,
            round_trips,
            idle_at,
            responses,
            received_count,
            item_count,
        }
    }

    /// Every link offers a new item.
    fn offer_item(&mut self, need: Need) -> Item {
        self.item_count += 1;
        let entry =
            Entry { item: Item::Transaction(self.item_count.into()), byte_count: self.item_bytes };
        for index in 0..self.round_trips.len() {
            self.queue.add_entries(self.now, (ConnectionId(index as u64), need), [entry]);
        }
        entry.item
    }

    /// Runs until all offered items have arrived, and then until the last copy has. Returns the first time.
    fn run_until_complete(&mut self, timeout: Duration) -> Duration {
        while self.host.received_items.len() < self.item_count as usize {
            self.run_step();
            assert!(self.now < timeout, "{} items have arrived", self.host.received_items.len());
        }
        let complete_at = self.now;
        while !self.responses.is_empty() {
            self.run_step();
        }
        complete_at
    }

    fn get_queue_delay(&self) -> Duration {
        self.idle_at.saturating_sub(self.now)
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for ((_, connection, id), count) in
            self.responses.extract_if(.., |key, _| key.0 <= self.now)
        {
            let size = (count, count * self.item_bytes as usize);
            let request = self.queue.accept_response(self.now, (connection, id), size);
            if let Some(request) = request.as_ref().filter(|it| it.need != Need::Gossip) {
                let was_missing = !self.host.received_items.contains(&request.items[0]);
                self.queue.record_result(request, was_missing);
            }
            self.host.received_items.extend(request.into_iter().flat_map(|it| it.items));
            self.received_count += count;
        }
        self.queue.run_pass(self.now, &mut self.host);
        for (connection, id, request) in self.host.requests.drain(..) {
            let Request::Transactions { short_ids: ids } = request else {
                unreachable!("only transactions are offered")
            };
            let Some(round_trip) = self.round_trips[connection.0 as usize] else { continue };
            let byte_count = ids.len() as f64 * f64::from(self.item_bytes);
            self.idle_at = self.idle_at.max(self.now)
                + Duration::from_secs_f64(byte_count / self.bytes_per_second);
            self.responses.insert((self.idle_at + round_trip, connection, id), ids.len());
        }
    }
}

#[test]
fn endless_gossip_fills_a_shared_downlink_with_a_bounded_queue_and_few_duplicates() {
    for seed in 0..24 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_round_trip = |_| Some(Duration::from_millis(rng.random_range(1..300)));
        let round_trips = Vec::from_iter((0..[1, 3, 8][seed as usize % 3]).map(draw_round_trip));
        let (link_count, rate) = (round_trips.len(), [3e5, 2e6, 2e7][rng.random_range(0..3)]);
        let mut model = Model::new(round_trips, rate, (rate / 200.0) as u32);
        let (mut max_delay, mut mean_delay) = (Duration::ZERO, Duration::ZERO);
        // 120 s at twice the capacity.
        for _ in 0..24_000 {
            (0..2).for_each(|_| _ = model.offer_item(Need::Gossip));
            model.run_step();
            max_delay = max_delay.max(model.get_queue_delay());
            mean_delay += model.get_queue_delay() / 24_000;
        }
        let unique_count = model.host.received_items.len();
        let fixed_bytes = ALLOWANCE_BYTES[Lane::Gossip as usize] + link_count * MIN_WINDOW_BYTES;
        let limit = Duration::from_secs_f64(0.25 + fixed_bytes as f64 / rate);
        assert!(mean_delay < limit, "seed {seed}: the mean delay is {mean_delay:?}");
        // After a drain the links request their windows at once, which adds the longest round trip.
        assert!(max_delay < limit + Duration::from_millis(400), "seed {seed}: {max_delay:?}");
        assert!(unique_count > 20_000, "seed {seed}: {unique_count} of 24,000 items arrived");
        assert!(model.received_count < unique_count * 101 / 100, "seed {seed}");
    }
}

#[test]
fn block_overtakes_a_backlog_of_gossip() {
    let mut model = Model::new(vec![Some(Duration::from_millis(100)); 3], 1e6, 10_000);
    (0..10_000).for_each(|_| _ = model.offer_item(Need::Gossip));
    for _ in 0..50 {
        let (item, offered_at) = (model.offer_item(Need::Block), model.now);
        while !model.host.received_items.contains(&item) {
            model.run_step();
        }
        assert!(
            model.now - offered_at < Duration::from_millis(700),
            "{:?}",
            model.now - offered_at
        );
    }
}

#[test]
fn no_number_of_silent_links_delays_an_item_by_more_than_two_deferrals() {
    for (silent_count, need) in [(1, Need::Block), (300, Need::Block), (300, Need::Gossip)] {
        let mut round_trips = vec![None; silent_count];
        round_trips.push(Some(Duration::from_millis(100)));
        let mut model = Model::new(round_trips, 1e8, 100_000);
        let items = Vec::from_iter((0..100).map(|_| model.offer_item(need)));
        while items.iter().any(|item| !model.host.received_items.contains(item)) {
            model.run_step();
            assert!(model.now < Duration::from_secs(8), "{silent_count} links, {need:?}");
        }
    }
}

#[test]
fn gossip_arrives_over_a_link_whose_round_trip_exceeds_the_first_timeout() {
    let mut model = Model::new(vec![Some(GOSSIP_TIMEOUT * 2)], 1e8, 200);
    while model.host.received_items.is_empty() {
        assert!(model.now < Duration::from_secs(30), "every response came after its timeout");
        model.offer_item(Need::Gossip);
        model.run_step();
    }
}

#[test]
fn each_of_four_links_keeps_the_ids_of_a_burst_of_200_000() {
    let mut queue = FetchQueue::default();
    for connection in (0..4).map(ConnectionId) {
        let entries = (0..200_000).map(|short_id| HashedShortId::from(short_id).into());
        queue.add_entries(Duration::ZERO, (connection, Need::Gossip), entries);
        let gossip = &queue.links[&connection].queues[Need::Gossip as usize];
        assert_eq!(gossip.count_entries(), 200_000);
    }
}

#[test]
fn slow_node_gets_few_copies_from_a_hundred_vote_links() {
    let mut model = Model::new(vec![Some(Duration::from_millis(100)); 100], 40e3, 4000);
    model.host.has_vote_links = true;
    (0..600).for_each(|_| _ = model.offer_item(Need::Block));
    model.run_until_complete(Duration::from_secs(90));
    assert!(model.received_count < 900, "{} copies of 600 items", model.received_count);
}

#[test]
fn slow_links_are_not_asked_for_what_equally_slow_ones_owe() {
    let mut model = Model::new(vec![Some(Duration::from_secs(10)); 8], 1e8, 1000);
    for _ in 0..300 {
        model.offer_item(Need::Block);
        (0..200).for_each(|_| model.run_step());
    }
    model.run_until_complete(Duration::from_secs(330));
    assert!(model.received_count < 360, "{} copies of 300 items", model.received_count);
}

/// Two links answer in `response_times_s`, and then link 0 owes an item and is silent. Returns the time until
/// link 1, whose round trip is then `round_trip`, is asked for that item.
fn measure_silence_delay(response_times_s: [u64; 2], round_trip: Duration) -> Duration {
    let round_trips = response_times_s.map(|it| Some(Duration::from_secs(it) + STEP));
    let mut model = Model::new(round_trips.to_vec(), 1e8, 1000);
    let offer_item = |model: &mut Model, index: u64| {
        let entry = Entry { item: Item::Transaction(model.item_count.into()), byte_count: 1000 };
        model.queue.add_entries(model.now, (ConnectionId(index), Need::Block), [entry]);
        model.run_step();
    };
    for index in 0..2 {
        model.item_count += 1;
        offer_item(&mut model, index);
        model.run_until_complete(Duration::from_secs(30));
    }
    (model.round_trips, model.item_count) = (vec![None, Some(round_trip)], 3);
    let offered_at = model.now;
    (0..2).for_each(|index| offer_item(&mut model, index));
    model.run_until_complete(Duration::from_secs(90)) - round_trip - offered_at
}

#[test]
fn silence_defers_a_link_for_at_most_4_s_if_either_link_is_fast_now() {
    for (response_times_s, round_trip_ms) in [([10, 10], 600), ([0, 10], 600), ([0, 10], 10_000)] {
        let delay = measure_silence_delay(response_times_s, Duration::from_millis(round_trip_ms));
        assert!(delay < 2 * MAX_DEFERRAL, "{delay:?} with {response_times_s:?}, {round_trip_ms}");
    }
}

#[test]
#[ignore = "a silent link cannot be told from a slow one within its response time"]
#[should_panic(expected = "a slow link is deferred")]
fn open_defect_silence_of_a_slow_link_defers_another_for_at_most_4_s() {
    let delay = measure_silence_delay([10, 10], Duration::from_secs(10));
    assert!(delay < 2 * MAX_DEFERRAL, "a slow link is deferred for {delay:?}");
}

#[test]
fn silent_vote_links_delay_another_by_one_turn_each() {
    let mut round_trips = vec![None; 20];
    round_trips.push(Some(Duration::from_millis(100)));
    let mut model = Model::new(round_trips, 1e8, 100_000);
    model.host.has_vote_links = true;
    (0..100).for_each(|_| _ = model.offer_item(Need::Block));
    model.run_until_complete(23 * MAX_DEFERRAL);
}

#[test]
fn lost_request_is_repeated_one_round_trip_after_its_deadline() {
    let mut model = Model::new(vec![None], 1e8, 200);
    model.offer_item(Need::Block);
    model.run_step();
    model.round_trips[0] = Some(Duration::from_millis(100));
    let complete_at = model.run_until_complete(REQUEST_TIMEOUT);
    assert!(complete_at < RETRANSMIT_DELAY + Duration::from_millis(250), "{complete_at:?}");
    assert_eq!(model.received_count, 1);
}
