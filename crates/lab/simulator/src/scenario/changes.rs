//! Draws the genesis version, an upgrade and a change of parameters, with full or partial approval.

use pawl_certificate::{Announcement, Parameters};

use super::Generator;

impl Generator {
    pub(super) fn add_protocol_changes(&mut self) {
        if self.draw_bool(0.25) {
            self.config.genesis_version = 1;
            self.config.parameters = self.config.parameters.to_version_1();
            self.add_change(self.config.parameters);
        }
        if self.draw_bool(0.3) {
            let current = self.config.parameters;
            let delay_ms = current.confirmation_delay_ms as f64 * self.draw_magnitude(0.5..2.0);
            let evidence_terms = self.draw_item(&[0, 4, current.evidence_terms]);
            self.add_change(Parameters {
                revision: 1,
                confirmation_delay_ms: (delay_ms as u64).max(1000),
                evidence_terms,
                ..current
            });
        }
    }

    fn add_change(&mut self, parameters: Parameters) {
        let probability = self.draw_item(&[0.5, 0.8, 1.0]);
        let nodes = (0..self.config.nodes.len()).filter(|_| self.draw_bool(probability)).collect();
        self.config.changes.push((Announcement { version: 2, parameters }, nodes));
    }
}
