//! Draws networks in which every member has a remote guard and a standby, and their faults.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Generator, Scale, Scenario, faults::STANDBY_EPISODES};
use crate::{Action, Config, Medium, NodeConfig, Role};

const GUARD_EPISODES: &[fn(&mut Generator, Duration)] = &[
    Generator::add_guard_pauses,
    Generator::add_guard_restart,
    Generator::add_guard_link_cut,
    Generator::add_guard_link_lag,
    Generator::add_takeovers,
];

impl Scenario {
    /// With two or three members, a quorum needs nearly every key. With more, one may lose its guard.
    pub fn from_standby_seed(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Stream 0 belongs to the simulation.
        rng.set_stream(1);
        let mut generator = Generator {
            config: Config::with_equal_signers(1, Duration::ZERO),
            actions: Vec::new(),
            scale: Scale::Small,
            duration: Duration::from_secs(rng.random_range(60..180)),
            block_rate: if seed % 4 == 3 { 0.1 } else { 2.0 },
            rng,
        };
        let member_count = generator.draw_standby_network(seed);
        generator.add_faults(GUARD_EPISODES);
        generator.add_faults(STANDBY_EPISODES);
        if member_count > 3 && generator.draw_bool(0.5) {
            let (time, node) = (generator.draw_time(), generator.draw_node());
            generator.add_action(time, Action::RestartGuard { node, guard: Medium::Empty });
        }
        generator.into_scenario()
    }
}

impl Generator {
    /// Returns the number of members. The standby of member `index` is node `index` plus that number.
    fn draw_standby_network(&mut self, seed: u64) -> usize {
        let member_count = self.draw_item(&[2, 2, 3, 6, 10]);
        self.config = Config::with_equal_signers(member_count, self.draw_duration(1.0..10.0));
        (self.config.seed, self.config.parameters.term_length) = (seed, self.draw_item(&[20, 200]));
        self.config.site_delays =
            vec![vec![Duration::from_millis(self.draw_item(&[5, 40, 200, 200]))]];
        self.config.heal_timeout += Duration::from_secs_f64(30.0 / self.block_rate);
        for original in 0..member_count {
            self.config.nodes[original].block_rate = self.block_rate / member_count as f64;
            let role = Role::Standby { original };
            self.config.nodes.push(NodeConfig {
                role,
                has_key: true,
                ..NodeConfig::create_observer()
            });
        }
        member_count
    }

    /// Most pauses last about as long as a guard lease, so that a reply arrives as the lease ends.
    fn add_guard_pauses(&mut self, mut time: Duration) {
        let (node, seconds) =
            (self.draw_node(), self.draw_item(&[1.8..2.0, 1.8..2.0, 1.5..2.5, 0.1..20.0]));
        for _ in 0..self.draw_item(&[1, 5, 20]) {
            let duration = self.draw_duration(seconds.clone());
            self.add_action(time, Action::PauseGuard { node, duration });
            time += duration + self.draw_duration(0.5..5.0);
        }
    }

    fn add_guard_restart(&mut self, start: Duration) {
        let node = self.draw_node();
        self.add_action(start, Action::RestartGuard { node, guard: Medium::Intact });
    }

    fn add_guard_link_cut(&mut self, start: Duration) {
        let (node, end) = (self.draw_node(), start + self.draw_duration(0.1..30.0));
        self.add_action(start, Action::SetGuardLinkCut { node, is_cut: true });
        self.add_action(end, Action::SetGuardLinkCut { node, is_cut: false });
    }

    /// A reply then arrives after later ones to the key's other node.
    fn add_guard_link_lag(&mut self, start: Duration) {
        let (node, lag) = (self.draw_node(), self.draw_duration(0.05..4.0));
        self.add_action(start, Action::SetGuardLinkLag { node, lag });
        let end = start + self.draw_duration(2.0..60.0);
        self.add_action(end, Action::SetGuardLinkLag { node, lag: Duration::ZERO });
    }

    /// Pauses one node of each member in turn, for longer than its guard lease.
    fn add_takeovers(&mut self, mut time: Duration) {
        let member_count = self.config.nodes.len() / 2;
        let first_node = self.draw_item(&[0, member_count]);
        for node in first_node..first_node + member_count {
            self.add_action(time, Action::Pause { node, duration: Duration::from_secs(3) });
            time += self.draw_duration(0.1..6.0);
        }
    }
}
