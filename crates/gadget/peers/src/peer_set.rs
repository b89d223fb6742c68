//! The peers of one kind that a node keeps relay links to (rule S2).
//!
//! A *persistent* peer is redialed whether or not it answers, and has a *substitute* while it does not.
//! When a partition heals, persistent peers join the two sides again within one redial interval; peers
//! chosen among reachable nodes alone never would. A node without a lease also dials a *probe*.

/// What the links and dials say about one target.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TargetState {
    Connected,
    /// The link is open, but the peer refuses to relay on it.
    Full,
    /// The last dial failed, the current one is slow, or the link is silent.
    Failing,
    Untried,
}

pub(crate) struct PeerSet<T> {
    /// Oldest first.
    persistent: Vec<T>,
    substitutes: Vec<T>,
    probe: Option<T>,
}

impl<T> Default for PeerSet<T> {
    fn default() -> Self {
        Self { persistent: Vec::new(), substitutes: Vec::new(), probe: None }
    }
}

impl<T: Copy + PartialEq> PeerSet<T> {
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.persistent.iter().chain(&self.substitutes).chain(&self.probe).copied()
    }

    pub fn contains(&self, target: &T) -> bool {
        self.iter().any(|other| other == *target)
    }

    pub fn count_persistent(&self) -> usize {
        self.persistent.len()
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.persistent.retain(&is_kept);
        self.substitutes.retain(&is_kept);
        self.probe = self.probe.filter(is_kept);
    }

    pub fn remove_oldest(&mut self) {
        self.persistent.drain(..self.persistent.len().min(1));
    }

    pub fn set_probe(&mut self, probe: Option<T>) {
        self.probe = probe;
    }

    /// Ends a search. The lease may depend on a connected probe, so that one becomes persistent.
    pub fn adopt_probe(&mut self, get_state: impl Fn(&T) -> TargetState) {
        let probe = self.probe.take();
        let is_open = |it: &T| matches!(get_state(it), TargetState::Connected | TargetState::Full);
        self.persistent.extend(probe.filter(is_open));
    }

    /// Keeps the newest `count` persistent peers, and one substitute for each that is failing.
    /// `draw_target` returns a target that is not in the set.
    pub fn fill_vacancies(
        &mut self,
        count: usize,
        get_state: impl Fn(&T) -> TargetState,
        mut draw_target: impl FnMut(&Self) -> Option<T>,
    ) {
        self.persistent.drain(..self.persistent.len().saturating_sub(count));
        while self.persistent.len() < count
            && let Some(target) = draw_target(self)
        {
            self.persistent.push(target);
        }
        let is_failing = |target: &T| get_state(target) == TargetState::Failing;
        let substitute_count = self.persistent.iter().filter(|it| is_failing(it)).count();
        self.substitutes.retain(|substitute| !is_failing(substitute));
        self.substitutes.truncate(substitute_count);
        while self.substitutes.len() < substitute_count
            && let Some(target) = draw_target(self)
        {
            self.substitutes.push(target);
        }
    }
}
