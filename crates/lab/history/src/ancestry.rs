//! Ancestry by parent edges, among blocks that were recorded in any order and with gaps.

use std::collections::{BTreeMap, HashMap};

use crate::Id;

/// Pre-order intervals of the forest of recorded blocks. An unrecorded parent is a root.
pub(crate) struct Ancestry {
    genesis: Id,
    intervals: HashMap<Id, Interval>,
}

#[derive(Clone, Copy)]
struct Interval {
    root: Id,
    start: usize,
    end: usize,
}

impl Ancestry {
    /// `parents` maps each recorded block to its parent.
    pub fn new(genesis: Id, parents: &BTreeMap<Id, Id>) -> Self {
        let mut children: HashMap<Id, Vec<Id>> = HashMap::from([(genesis, Vec::new())]);
        for (&block, &parent) in parents {
            children.entry(parent).or_default().push(block);
        }
        let mut intervals = HashMap::new();
        for &root in children.keys().filter(|block| !parents.contains_key(block)) {
            let mut stack = vec![(root, false)];
            while let Some((block, is_exit)) = stack.pop() {
                let index = intervals.len();
                let entry = intervals.entry(block);
                entry.or_insert(Interval { root, start: index, end: index }).end = index;
                if !is_exit {
                    stack.push((block, true));
                    let children = children.get(&block).into_iter().flatten();
                    stack.extend(children.map(|&child| (child, false)));
                }
            }
        }
        Self { genesis, intervals }
    }

    /// Returns whether `block` is `ancestor` or descends from it; `None` if a gap hides the answer.
    pub fn is_descendant(&self, block: Id, ancestor: Id) -> Option<bool> {
        if block == ancestor {
            return Some(true);
        }
        let inner = self.intervals.get(&block)?;
        match self.intervals.get(&ancestor) {
            Some(outer) if outer.root == inner.root => {
                Some((outer.start..outer.end).contains(&inner.start))
            }
            _ => (inner.root == self.genesis).then_some(false),
        }
    }
}
