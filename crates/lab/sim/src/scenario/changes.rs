//! Draws the genesis version, an upgrade and a change of parameters, with full or partial approval.

use pawl_certificate::{Announcement, Parameters};

use super::Generator;

impl Generator {
    pub(super) fn add_protocol_changes(&mut self, newest_version: u16) {
        let newest = self.config.parameters;
        self.config.genesis_version = newest_version;
        if self.draw_bool(0.25) {
            self.config.genesis_version = 1;
            self.config.parameters = newest.to_version(1);
            self.add_change(2, self.config.parameters);
        } else if self.config.seed % 5 == 4 {
            self.config.genesis_version = 2;
            self.config.parameters = newest.to_version(2);
        } else if self.config.seed % 10 == 8 && newest_version >= 5 {
            self.config.genesis_version = 4;
        } else if self.config.seed % 5 == 3 {
            self.config.genesis_version = 3;
        }
        if self.draw_bool(0.3) {
            let delay_ms = newest.confirmation_delay_ms as f64 * self.draw_magnitude(0.5..2.0);
            let evidence_terms = self.draw_item(&[0, 4, newest.evidence_terms]);
            let confirmation_delay_ms = (delay_ms as u64).max(1000);
            let parameters = Parameters {
                revision: 1,
                confirmation_delay_ms,
                evidence_terms,
                ..self.config.parameters
            };
            self.add_change(newest_version, parameters);
        }
    }

    fn add_change(&mut self, version: u16, parameters: Parameters) {
        let probability = self.draw_item(&[0.5, 0.8, 1.0]);
        let nodes = (0..self.config.nodes.len()).filter(|_| self.draw_bool(probability)).collect();
        self.config.changes.push((Announcement { version, parameters }, nodes));
    }
}
