//! Fork choice and pivot times on small trees.

use std::{collections::BTreeMap, time::Duration};

use pawl_finality::pivot_time::PivotChain;

use super::fixture::{Fixture, GENESIS};
use crate::{Parameters, dag::tables::Limits};

/// In `script`, `b<a+x` inserts block `b` with parent `a` and reference `x`, and `!a+x` finalizes
/// `a` with required block `x`. Genesis is `G`.
struct Case {
    name: &'static str,
    script: &'static str,
    expected_chain: &'static str,
}

const CASES: &[Case] = &[
    // G - a - b - c
    //  \ d - e
    //     |- f
    //      \ g - h
    Case {
        name: "the heaviest subtree beats the longest chain",
        script: "a<G b<a c<b d<G e<d f<d g<d h<g",
        expected_chain: "Gdgh",
    },
    // G - a - b - c
    //  \ d - e        (e references c)
    Case {
        name: "references add no weight",
        script: "a<G b<a c<b d<G e<d+c",
        expected_chain: "Gabc",
    },
    // G - [a]
    //  \ b - c - d - e
    Case {
        name: "a checkpoint beats a heavier fork",
        script: "a<G b<G c<b d<c !a e<d",
        expected_chain: "Ga",
    },
    // G - [a] - b - c - d
    //        \ x
    Case {
        name: "a required block beats a heavier fork",
        script: "a<G b<a c<b x<a !a+x d<c",
        expected_chain: "Gax",
    },
    // G - [a] - b - c - d - h - i    (c references x)
    //        \ x - e
    //           \ f - g
    Case {
        name: "a repeated pivot opens a requirement, and GHOST continues from the required block",
        script: "a<G !a x<a e<x b<a c<b+x d<c h<d i<h !a+x f<x g<f",
        expected_chain: "Gaxfg",
    },
    // G - [a] - b - c - d
    //  \ x
    Case {
        name: "a dead required block has no effect",
        script: "x<G a<G b<a !a+x c<b d<c",
        expected_chain: "Gabcd",
    },
    // G - [a] - b - c - d
    //        \ x
    Case {
        name: "GHOST resumes when the requirement closes",
        script: "a<G x<a b<a c<b d<c !a+x !a",
        expected_chain: "Gabcd",
    },
];

#[test]
fn pivot_chain_matches_each_case() {
    for case in CASES {
        let mut fixture = Fixture::default();
        let mut hashes = BTreeMap::from([('G', GENESIS)]);
        for step in case.script.split(' ') {
            let (target, rest) = step.split_once(['<', '!']).unwrap();
            let operands: Vec<_> = rest.chars().step_by(2).map(|name| hashes[&name]).collect();
            match target.chars().next() {
                Some(name) => {
                    _ = hashes.insert(name, fixture.add_block(operands[0], &operands[1..]))
                }
                None => _ = fixture.finalize(operands[0], operands.get(1).copied()),
            }
        }
        let chain = (0..).map_while(|height| fixture.dag.get_pivot_hash(height).unwrap());
        let expected = case.expected_chain.chars().map(|name| hashes[&name]);
        assert_eq!(Vec::from_iter(chain), Vec::from_iter(expected), "{}", case.name);
    }
}

#[test]
fn smaller_hash_wins_a_tie() {
    let mut fixture = Fixture::default();
    let children = fixture.add_children(GENESIS, 20);
    assert_eq!(Some(fixture.dag.get_tip().hash), children.into_iter().min());
}

#[test]
fn side_weights_count_across_pages_and_restarts() {
    let mut fixture = Fixture::default();
    let chain = fixture.add_chain(GENESIS, 200);
    for parent in chain.iter().step_by(4) {
        fixture.add_block(*parent, &[]);
    }
    fixture.restart(fixture.store.count_batches());
    let competing_chain = fixture.add_chain(GENESIS, 249);
    assert!(fixture.is_pivot(chain[0]));
    fixture.add_chain(competing_chain[248], 2);
    assert!(fixture.is_pivot(competing_chain[248]));
}

#[test]
fn pivot_time_accumulates_over_reorgs_and_excludes_downtime() {
    let mut fixture = Fixture::default();
    let block = fixture.add_block(GENESIS, &[]);
    fixture.advance_seconds(100);
    fixture.add_chain(GENESIS, 2);
    fixture.advance_seconds(50);
    fixture.add_chain(block, 2);
    fixture.advance_seconds(79);
    fixture.dag.save_clock().unwrap();
    fixture.advance_seconds(1);
    assert_eq!(fixture.dag.get_newest_eligible().unwrap().unwrap().hash, block);

    fixture.restart(fixture.store.count_batches());
    assert_eq!(fixture.dag.get_newest_eligible().unwrap(), None);
    assert_eq!(fixture.dag.get_time_to_next_eligible().unwrap(), Some(Duration::from_secs(1)));
}

#[test]
fn second_deep_reorg_waits_for_its_interval() {
    let limits = Limits { immediate_reorg_blocks: 50, ..Limits::default() };
    let mut fixture = Fixture::new(&Parameters::default(), limits);
    let first = fixture.add_chain(GENESIS, 100);
    let second = fixture.add_chain(GENESIS, 101);
    assert!(fixture.is_pivot(second[100]));
    let first_tip = fixture.add_chain(first[99], 10)[9];
    assert!(fixture.is_pivot(second[100]));

    let shallow_fork = fixture.add_chain(second[99], 2);
    assert!(fixture.is_pivot(shallow_fork[1]), "a shallow reorg must not wait");

    fixture.advance_seconds(1);
    fixture.add_block(shallow_fork[1], &[]);
    assert_eq!(fixture.dag.get_tip().hash, first_tip);
}
