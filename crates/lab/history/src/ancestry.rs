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
    height: u64,
    start: usize,
    end: usize,
}

impl Ancestry {
    /// `parents` maps each recorded block to its parent and its own height.
    pub fn new(genesis: Id, parents: &BTreeMap<Id, (Id, u64)>) -> Self {
        let mut children: HashMap<Id, Vec<Id>> = HashMap::new();
        let mut root_heights = HashMap::from([(genesis, 0)]);
        for (&block, &(parent, height)) in parents {
            children.entry(parent).or_default().push(block);
            root_heights.entry(parent).or_insert(height.saturating_sub(1));
        }
        root_heights.retain(|block, _| !parents.contains_key(block));
        let mut intervals = HashMap::new();
        for (root, root_height) in root_heights {
            let mut stack = vec![(root, root_height, false)];
            while let Some((block, height, is_exit)) = stack.pop() {
                let index = intervals.len();
                let entry = intervals.entry(block);
                entry.or_insert(Interval { root, height, start: index, end: index }).end = index;
                if !is_exit {
                    stack.push((block, height, true));
                    let children = children.get(&block).into_iter().flatten();
                    stack.extend(children.map(|&child| (child, height.saturating_add(1), false)));
                }
            }
        }
        Self { genesis, intervals }
    }

    /// Returns whether `block` is `ancestor` or descends from it. The error is the unrecorded block
    /// on which the answer depends.
    pub fn is_descendant(&self, block: Id, ancestor: Id) -> Result<bool, Id> {
        if block == ancestor {
            return Ok(true);
        }
        let inner = self.intervals.get(&block).ok_or(block)?;
        match self.intervals.get(&ancestor) {
            Some(outer) if outer.root == inner.root => {
                Ok((outer.start..outer.end).contains(&inner.start))
            }
            Some(outer) if outer.height >= self.intervals[&inner.root].height => Ok(false),
            _ if inner.root == self.genesis => Ok(false),
            _ => Err(inner.root),
        }
    }
}
