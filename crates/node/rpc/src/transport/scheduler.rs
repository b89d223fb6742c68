//! Divides the time of a resource equally between client addresses, then between the methods that
//! one address calls, then between its connections. A proxy's clients share one address.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tokio::sync::oneshot;

/// An IPv4 address, or the /64 network of an IPv6 address, all of which one host can use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ClientId(u64);

impl ClientId {
    pub fn new(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        })
    }
}

/// The keys of a request's address, method and connection.
#[derive(Clone, Copy)]
pub(crate) struct FlowId([u64; 3]);

impl FlowId {
    pub fn new(client: ClientId, method: &str, connection_id: u64) -> Self {
        let mut hasher = DefaultHasher::new();
        method.hash(&mut hasher);
        Self([client.0, hasher.finish(), connection_id])
    }
}

struct Waiter {
    flow: FlowId,
    unit_count: u32,
    reply: oneshot::Sender<Permit>,
}

/// A node of the tree of flows, for hierarchical fair queuing.
#[derive(Default)]
struct FlowNode {
    /// The time charged to this node, on its parent's `virtual_time`.
    used_time: Duration,
    /// The time that a child has used if it was always active and got an equal share.
    virtual_time: Duration,
    waiting_count: usize,
    running_count: usize,
    /// The active children, and idle ones whose `used_time` exceeds `virtual_time`.
    children: HashMap<u64, FlowNode>,
    active_child_count: u32,
    /// The children with waiters, by `used_time`, `running_count` and key.
    waiting_children: BTreeSet<(Duration, usize, u64)>,
    /// By `used_time` and key.
    idle_children: BTreeSet<(Duration, u64)>,
    waiters: VecDeque<Waiter>,
}

impl FlowNode {
    fn is_active(&self) -> bool {
        self.waiting_count + self.running_count > 0
    }

    /// Applies `update` to the child at `key`, which is created if necessary, and keeps the indexes.
    fn update_child<T>(&mut self, key: u64, update: impl FnOnce(&mut FlowNode) -> T) -> T {
        let child = self.children.entry(key).or_default();
        self.active_child_count -= u32::from(child.is_active());
        self.waiting_children.remove(&(child.used_time, child.running_count, key));
        self.idle_children.remove(&(child.used_time, key));
        let result = update(child);
        self.active_child_count += u32::from(child.is_active());
        if child.waiting_count > 0 {
            self.waiting_children.insert((child.used_time, child.running_count, key));
        } else if !child.is_active() {
            self.idle_children.insert((child.used_time, key));
        }
        result
    }

    fn push_waiter(&mut self, path: &[u64], waiter: Waiter) {
        self.waiting_count += 1;
        let [key, path @ ..] = path else { return self.waiters.push_back(waiter) };
        let virtual_time = self.virtual_time;
        self.update_child(*key, |child| {
            if !child.is_active() {
                child.used_time = child.used_time.max(virtual_time);
            }
            child.push_waiter(path, waiter);
        });
    }

    /// Removes the waiter of the flow with the least `used_time`, unless it needs more units.
    fn pop_waiter(&mut self, available_units: u32) -> Option<Waiter> {
        let waiter = match self.waiting_children.first() {
            Some(&(.., key)) => self.update_child(key, |child| child.pop_waiter(available_units)),
            None => self.waiters.pop_front_if(|waiter| waiter.unit_count <= available_units),
        }?;
        self.waiting_count -= 1;
        self.running_count += 1;
        Some(waiter)
    }

    /// Removes the waiters at `path` whose futures were dropped, and returns their number.
    fn remove_cancelled(&mut self, path: &[u64]) -> usize {
        let removed_count = match path {
            [key, path @ ..] => self.update_child(*key, |child| child.remove_cancelled(path)),
            [] => {
                self.waiters.retain(|waiter| !waiter.reply.is_closed());
                self.waiting_count - self.waiters.len()
            }
        };
        self.waiting_count -= removed_count;
        self.remove_idle_children();
        removed_count
    }

    fn charge_time(&mut self, path: &[u64], duration: Duration) {
        self.running_count -= 1;
        self.used_time += duration;
        if let [key, path @ ..] = path {
            self.virtual_time += duration / self.active_child_count;
            self.update_child(*key, |child| child.charge_time(path, duration));
            self.remove_idle_children();
        }
    }

    fn remove_idle_children(&mut self) {
        while let Some(&(used_time, key)) = self.idle_children.first()
            && (!self.is_active() || used_time <= self.virtual_time)
        {
            self.idle_children.pop_first();
            self.children.remove(&key);
        }
    }
}

struct SchedulerState {
    available_units: u32,
    root: FlowNode,
}

/// A semaphore that serves first the flow that has used the least time.
#[derive(Clone)]
pub(crate) struct Scheduler(Arc<Mutex<SchedulerState>>);

impl Scheduler {
    pub fn new(unit_count: u32) -> Self {
        Self(Arc::new(Mutex::new(SchedulerState {
            available_units: unit_count,
            root: FlowNode::default(),
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, SchedulerState> {
        self.0.lock().expect("no code panics while it holds the scheduler")
    }

    /// `unit_count` must not exceed the scheduler's. Cancel-safe.
    pub async fn acquire_permit(&self, flow: FlowId, unit_count: u32) -> Permit {
        let (reply, receiver) = oneshot::channel();
        self.lock_state().root.push_waiter(&flow.0, Waiter { flow, unit_count, reply });
        let mut request = PermitRequest { scheduler: self, flow, receiver };
        self.grant_permits();
        (&mut request.receiver).await.expect("a waiter is removed only when it is cancelled")
    }

    fn grant_permits(&self) {
        let pop_waiter = || {
            let state = &mut *self.lock_state();
            if state.available_units == 0 {
                return None;
            }
            let waiter = state.root.pop_waiter(state.available_units)?;
            state.available_units -= waiter.unit_count;
            Some(waiter)
        };
        while let Some(Waiter { flow, unit_count, reply }) = pop_waiter() {
            let (scheduler, start_time) = (self.clone(), Instant::now());
            drop(reply.send(Permit { scheduler, flow, unit_count, start_time, used_time: None }));
        }
    }
}

struct PermitRequest<'a> {
    scheduler: &'a Scheduler,
    flow: FlowId,
    receiver: oneshot::Receiver<Permit>,
}

impl Drop for PermitRequest<'_> {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.receiver.close();
            self.scheduler.lock_state().root.remove_cancelled(&self.flow.0);
        }
    }
}

/// Dropping it releases its units and charges its flow.
pub(crate) struct Permit {
    scheduler: Scheduler,
    flow: FlowId,
    unit_count: u32,
    start_time: Instant,
    /// The charge for each unit. By default it is the lifetime of the permit.
    pub used_time: Option<Duration>,
}

impl Permit {
    pub fn belongs_to(&self, scheduler: &Scheduler) -> bool {
        Arc::ptr_eq(&self.scheduler.0, &scheduler.0)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let duration =
            self.used_time.unwrap_or_else(|| self.start_time.elapsed()) * self.unit_count;
        let mut state = self.scheduler.lock_state();
        state.available_units += self.unit_count;
        state.root.charge_time(&self.flow.0, duration);
        drop(state);
        self.scheduler.grant_permits();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    fn create_flow(address: u8, method: &str, connection_id: u64) -> FlowId {
        FlowId::new(ClientId::new([127, 0, 0, address].into()), method, connection_id)
    }

    /// A request joins the queue when it is first polled.
    async fn enqueue_requests(scheduler: &Scheduler, requests: &mut FuturesUnordered<impl Future>) {
        let _permit = scheduler.acquire_permit(create_flow(0, "", 0), 1).await;
        assert!(requests.next().now_or_never().is_none());
    }

    /// Returns the percentage of the time that `flow` gets with two outstanding requests of 1 ms,
    /// beside 100 outstanding requests of 20 ms whose flows `create_other_flow` gives.
    async fn measure_share(flow: FlowId, create_other_flow: fn(u64) -> FlowId) -> u64 {
        let scheduler = Scheduler::new(1);
        let request_permit = |duration_ms: u64, index| {
            let flow = if duration_ms == 1 { flow } else { create_other_flow(index) };
            scheduler.acquire_permit(flow, 1).map(move |permit| (permit, duration_ms))
        };
        let mut requests: FuturesUnordered<_> =
            (0..102).map(|index| request_permit(if index < 2 { 1 } else { 20 }, index)).collect();
        enqueue_requests(&scheduler, &mut requests).await;
        let (mut flow_ms, mut total_ms) = (0, 0);
        for index in 102..5000 {
            let (mut permit, duration_ms) = requests.next().await.unwrap();
            permit.used_time = Some(Duration::from_millis(duration_ms));
            (flow_ms, total_ms) = (flow_ms + u64::from(duration_ms == 1), total_ms + duration_ms);
            requests.push(request_permit(duration_ms, index));
        }
        drop(requests);
        let state = scheduler.lock_state();
        assert!(state.available_units == 1 && state.root.children.is_empty());
        100 * flow_ms / total_ms
    }

    #[tokio::test]
    async fn time_is_divided_equally_by_address_then_method_then_connection() {
        let other_flows: [fn(u64) -> FlowId; 3] = [
            |index| create_flow(2, &index.to_string(), index),
            |index| create_flow(1, "other", index),
            |_| create_flow(1, "method", 1),
        ];
        for create_other_flow in other_flows {
            let share = measure_share(create_flow(1, "method", 0), create_other_flow).await;
            assert!((45..=55).contains(&share), "{share}%");
        }
    }

    #[tokio::test]
    async fn new_connections_do_not_starve_a_persistent_one() {
        let scheduler = Scheduler::new(1);
        let request_permit = |id| scheduler.acquire_permit(create_flow(1, "method", id), 1);
        let mut requests: FuturesUnordered<_> =
            [0, 0, 1, 2, 3].map(request_permit).into_iter().collect();
        enqueue_requests(&scheduler, &mut requests).await;
        let mut grant_count = 0;
        for index in 4..1004 {
            let mut permit = requests.next().await.unwrap();
            permit.used_time = Some(Duration::from_millis(1));
            let is_persistent = permit.flow.0[2] == 0;
            grant_count += usize::from(is_persistent);
            requests.push(request_permit(if is_persistent { 0 } else { index }));
        }
        assert!((200..=450).contains(&grant_count), "{grant_count}");
    }
}
