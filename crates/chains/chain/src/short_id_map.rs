//! Values by short id.

use crate::{HashedShortId, probe_table::ProbeTable};

/// It has no iterator, so no behavior depends on its order.
#[derive(Default)]
pub struct ShortIdMap<V>(ProbeTable<(u64, V)>);

impl<V: Default> ShortIdMap<V> {
    pub fn with_capacity(value_count: usize) -> Self {
        Self(ProbeTable::with_capacity(value_count))
    }

    pub fn count_values(&self) -> usize {
        self.0.count_values()
    }

    /// Loads the slots of `short_ids` into the CPU's cache. A few hundred stay there.
    pub fn prefetch_slots(&self, short_ids: &[HashedShortId]) {
        short_ids.iter().for_each(|short_id| self.0.prefetch_slot(short_id.hash));
    }

    pub fn get(&self, short_id: HashedShortId) -> Option<&V> {
        self.0.iter_candidates(short_id.hash).find(|it| it.0 == short_id.value).map(|it| &it.1)
    }

    pub fn insert(&mut self, short_id: HashedShortId, value: V) {
        self.0.insert(short_id.hash, |other| other.0 == short_id.value, (short_id.value, value));
    }

    /// Removes the values that fail `predicate`.
    pub fn retain_values(&mut self, predicate: impl Fn(&V) -> bool) {
        self.0.retain_values(|(_, value)| predicate(value));
    }

    pub fn remove(&mut self, short_id: HashedShortId) {
        self.0.remove(short_id.hash, |other| other.0 == short_id.value);
    }
}
