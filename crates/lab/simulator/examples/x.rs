use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};
use pawl_engine::{DagMessage, Message, LinkMessage};
use pawl_sim::{Action, Config, NodeConfig, Simulation};
use rayon::prelude::*;
const D: [[u64; 4]; 4] = [[1, 40, 100, 75], [40, 1, 60, 100], [100, 60, 1, 55], [75, 100, 55, 1]];
const N: [&str; 7] = ["vote", "cert", "block", "req", "status", "tx", "lease"];
fn run(s: &mut Simulation, node: usize, d: u64) { s.wait_until(Duration::from_secs(d), |s| s.query_status(node).is_none()); }
fn run_seed(sc: usize, nc: usize, rate: f64, seed: u64) -> Vec<f64> {
    let mut config = Config { seed, ..Config::with_equal_signers(sc, Duration::from_secs(3)) };
    config.parameters.inclusion_grace_ms = 30_000;
    config.nodes.resize(nc, NodeConfig::create_observer());
    for (i, node) in config.nodes.iter_mut().enumerate() { (node.site, node.block_rate) = (i % 4, if i < sc { 0.6 / sc as f64 } else { 1.4 / (nc - sc) as f64 }); }
    config.site_delays = D.map(|row| row.map(Duration::from_millis).into()).into();
    (config.traffic.account_count, config.traffic.consumer_nodes) = (2000, vec![nc - 1]);
    let mut s = Simulation::new(config);
    s.run_for(Duration::from_secs(15));
    s.apply_action(Action::SetDepositRate { deposits_per_second: rate });
    let frames = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = Rc::new(RefCell::new(BTreeMap::<u64, BTreeMap<usize, Duration>>::new()));
    let (f, sn) = (frames.clone(), seen.clone());
    s.set_frame_filter(Some(Box::new(move |now, a, b, m| {
        let k = match m { Message::Voter(_) => 0, Message::Certificate(_) => 1, Message::Chain(DagMessage::Announce(_)) => 2,
          Message::Chain(DagMessage::Transactions(l)) => { for t in l { sn.borrow_mut().entry(t.get_short_id()).or_default().entry(b).or_insert(now); } 5 }
          Message::Chain(_) | Message::GetCertificates{..} | Message::Certificates{..} => 3, Message::Link(LinkMessage::Lease(_)) => 6, _ => 4 };
        let mut f = f.borrow_mut(); let e = f.entry((now, a, b)).or_insert(k); *e = k.min(*e);
        Some(Duration::ZERO)
    })));
    run(&mut s, nc - 1, 30);
    s.set_frame_filter(None);
    let mut row = vec![0.0; 28];
    for (&(_, a, b), &k) in frames.borrow().iter() { for (o, n) in [(0, b), (7, a)] { if n < sc { row[o + k] += 1.0 / 30.0 / sc as f64 } else { row[14 + o + k] += 1.0 / 30.0 / (nc - sc) as f64 } } }
    let mut d = vec![];
    for m in seen.borrow().values() { let t0 = *m.values().min().unwrap(); if t0 < Duration::from_secs(42) { d.extend(m.values().map(|t| (*t - t0).as_secs_f64())); } }
    d.sort_by(f64::total_cmp); row.push(d.iter().sum::<f64>() / d.len() as f64); row.push(d[d.len() * 99 / 100]);
    (0..nc - 1).filter(|n| n % 3 == 1 && *n > 3).for_each(|node| s.apply_action(Action::Kill { node }));
    run(&mut s, nc - 1, 22);
    let report = s.finish().report;
    for r in [15_000_000..38_000_000, 40_000_000..58_000_000] { let w = report.compute_excess_wait(r); row.extend([w.p50, w.p99]); }
    row
}
fn main() {
    let a = Vec::from_iter(std::env::args().skip(1).flat_map(|t| t.parse::<usize>()));
    let rows: Vec<_> = (0..a[3] as u64).into_par_iter().map(|seed| run_seed(a[0], a[1], a[2] as f64, seed)).collect();
    let m = Vec::from_iter((0..rows[0].len()).map(|i| rows.iter().map(|r| r[i]).sum::<f64>() / rows.len() as f64));
    println!("{:?} spread {:.2} {:.2} wait {:.2} {:.2} killed {:.2} {:.2}", std::env::var("KNOB"), m[28], m[29], m[30], m[31], m[32], m[33]);
    for (i, n) in ["S in", "S out", "O in", "O out"].iter().enumerate() { print!("  {n} {:.1}:", m[7*i..7*i+7].iter().sum::<f64>()); for k in 0..7 { print!(" {} {:.1}", N[k], m[7*i+k]); } println!(); }
}
