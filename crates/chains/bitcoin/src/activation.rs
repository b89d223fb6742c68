//! Activation is the first certificate. Until its conditions hold, a signer has no eligible block, so the
//! enforcing node follows the heaviest chain (rules B27 to B29).

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_finality::signer_policy::format_time;

use crate::{BitcoinConfig, BitcoinGenesis, BlockTransaction, Context, mirror::BlockTree};

/// The number of newest pivot blocks among which signals are counted.
pub const SIGNAL_WINDOW: u64 = 2016;
/// Signals can be forged. This share proves a majority against up to 30% of false ones.
const DEFAULT_SIGNAL_PERCENT: u8 = 80;

/// What a pool that enforces this network's certificates puts into its coinbase script (rule B28).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ActivationSignal([u8; 8]);

impl ActivationSignal {
    pub fn new(chain_id: &Hash) -> Self {
        let mut bytes = *b"pawl\0\0\0\0";
        bytes[4..].copy_from_slice(&chain_id.0[..4]);
        Self(bytes)
    }

    /// Returns a push of the signal. Bare bytes could count as signature operations.
    pub fn to_script(self) -> Vec<u8> {
        [&[self.0.len() as u8], &self.0[..]].concat()
    }

    /// Returns whether the coinbase among a block's `transactions` has the signal, at any position.
    pub fn is_in_block(self, transactions: &[BlockTransaction]) -> bool {
        let input = transactions.first().and_then(|coinbase| coinbase.body.input.first());
        input.is_some_and(|it| it.script_sig.as_bytes().array_windows().any(|it| *it == self.0))
    }
}

/// A signer's conditions besides the time (rule B29).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ActivationPolicy {
    is_approved: bool,
    min_signal_percent: u8,
}

impl ActivationPolicy {
    const UNCONDITIONAL: Self = Self { is_approved: true, min_signal_percent: 0 };
    const PUBLIC: Self = Self { is_approved: false, min_signal_percent: DEFAULT_SIGNAL_PERCENT };

    fn select(genesis: &BitcoinGenesis, config: &BitcoinConfig) -> Self {
        // The miners of a halted network already enforce, and a wait for their signals would take days.
        if genesis.recovery.is_some() {
            return Self::UNCONDITIONAL;
        }
        let defaults =
            if genesis.work_chain.is_regtest() { Self::UNCONDITIONAL } else { Self::PUBLIC };
        Self {
            is_approved: config.is_activation_approved.unwrap_or(defaults.is_approved),
            min_signal_percent: config.min_signal_percent.unwrap_or(defaults.min_signal_percent),
        }
    }
}

pub(crate) struct Activation {
    /// `None` unless this node is a signer.
    policy: Option<ActivationPolicy>,
    /// Whether this node's config or the network's default requires signals.
    requires_signals: bool,
    scheduled_time: Duration,
    is_time_reached: bool,
    is_activated: bool,
    is_recovery: bool,
    /// [`crate::BitcoinRecovery::signed_block`], until it is the base or an ancestor of the base.
    missing_block: Option<BlockId>,
    /// The number of signals in the window that ends at this tip.
    signals: Option<(BlockId, u64)>,
}

impl Activation {
    pub fn new(
        genesis: &BitcoinGenesis,
        config: &BitcoinConfig,
        is_signer: bool,
        tree: &BlockTree,
    ) -> Self {
        let policy = ActivationPolicy::select(genesis, config);
        Self {
            policy: is_signer.then_some(policy),
            requires_signals: policy.min_signal_percent > 0,
            scheduled_time: Duration::from_millis(genesis.time_ms),
            is_time_reached: false,
            is_activated: tree.get_checkpoint() != genesis.anchor,
            is_recovery: genesis.recovery.is_some(),
            missing_block: genesis.get_signed_block(),
            signals: None,
        }
    }

    /// Returns whether this node has a certificate.
    pub fn is_activated(&self) -> bool {
        self.is_activated
    }

    /// Returns whether this node knows of a certificate, of this network or of the one that it continues.
    pub fn has_certified_history(&self) -> bool {
        self.is_activated || self.is_recovery
    }

    /// Returns false while no honest signer can have signed a checkpoint.
    pub fn may_be_activated(&self) -> bool {
        self.is_activated || self.is_time_reached
    }

    /// Returns whether blocks may be eligible.
    pub fn allows_votes(&self) -> bool {
        let is_satisfied = |policy: ActivationPolicy| {
            policy.is_approved && self.get_signal_percent() >= Some(policy.min_signal_percent)
        };
        self.missing_block.is_none()
            && (self.is_activated || self.is_time_reached && self.policy.is_some_and(is_satisfied))
    }

    /// Returns the share of the window that signals, rounded down, until the activation. Blocks up to the
    /// anchor never signal.
    pub fn get_signal_percent(&self) -> Option<u8> {
        let count = self.signals.map_or(0, |(_, count)| count);
        (!self.is_activated).then_some((100 * count / SIGNAL_WINDOW) as u8)
    }

    /// Returns whether [`Self::allows_votes`] has changed.
    pub fn update_state(&mut self, context: &Context, tree: &BlockTree) -> bool {
        let allowed_votes = self.allows_votes();
        self.is_activated |= context.checkpoints.get_certified_height() > 0;
        self.is_time_reached = context.get_unix_time() >= self.scheduled_time;
        self.missing_block.take_if(|block| block.height <= tree.get_base().height);
        let tip = tree.get_tip();
        if !self.is_activated && self.signals.is_none_or(|(counted_tip, _)| counted_tip != tip) {
            let heights = (tip.height + 1).saturating_sub(SIGNAL_WINDOW)..=tip.height;
            let records =
                heights.filter_map(|height| tree.get_record(&tree.get_pivot_hash(height)?));
            let count = records.filter(|record| record.summary.flags.has_signal()).count();
            self.signals = Some((tip, count as u64));
        }
        self.allows_votes() != allowed_votes
    }

    /// Returns what finality waits for. `confirmation_wait` describes the confirmations that a block lacks.
    pub fn describe_wait(&self, confirmation_wait: Option<String>) -> Option<String> {
        if let Some(BlockId { height, hash }) = self.missing_block {
            return Some(format!(
                "finality waits for block {hash} at height {height}, which the halted network may have certified"
            ));
        }
        let Some(percent) = self.get_signal_percent() else { return confirmation_wait };
        let (mut conditions, mut details) = (Vec::new(), Vec::new());
        if !self.is_time_reached {
            let time = format_time(self.scheduled_time.as_millis() as u64);
            conditions.push(format!("the genesis time {time}"));
        }
        if let Some(ActivationPolicy { is_approved, min_signal_percent }) = self.policy {
            conditions.extend((!is_approved).then(|| "signer.is_activation_approved".into()));
            conditions.extend(
                (percent < min_signal_percent)
                    .then(|| format!("signer.min_signal_percent of {min_signal_percent}")),
            );
        }
        let is_ready = conditions.is_empty();
        if is_ready {
            conditions.push("the first certificate".into());
            details.extend(confirmation_wait);
        }
        // Until then the share informs the operator's approval, also if no minimum is set.
        if self.requires_signals || !is_ready {
            details.push(format!("{percent}% of the last {SIGNAL_WINDOW} blocks signal"));
        }
        details.insert(0, conditions.join(" and "));
        Some(format!("finality is not activated, and waits for {}", details.join("; ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BitcoinRecovery, Network, genesis::tests::create_genesis};

    #[test]
    fn recovery_has_a_certified_history_before_its_first_certificate() {
        let mut genesis = create_genesis();
        let tree = BlockTree::open(&pawl_store::MemoryStore::default(), genesis.anchor).unwrap();
        let create_activation =
            |it: &_| Activation::new(it, &BitcoinConfig::default(), false, &tree);
        assert!(!create_activation(&genesis).has_certified_history());

        genesis.recovery = Some(BitcoinRecovery::default());
        let activation = create_activation(&genesis);
        assert!(activation.has_certified_history() && !activation.is_activated());
    }

    #[test]
    fn only_regtest_and_a_recovery_need_neither_approval_nor_signals() {
        let (defaults, strict_config) = (
            BitcoinConfig::default(),
            BitcoinConfig {
                is_activation_approved: Some(false),
                min_signal_percent: Some(80),
                ..BitcoinConfig::default()
            },
        );
        let strict = ActivationPolicy { is_approved: false, min_signal_percent: 80 };
        for work_chain in Network::ALL {
            let mut genesis = BitcoinGenesis { work_chain, ..create_genesis() };
            let is_regtest =
                matches!(work_chain, Network::LitecoinRegtest | Network::BitcoinRegtest);
            let expected = if is_regtest { ActivationPolicy::UNCONDITIONAL } else { strict };
            assert_eq!(ActivationPolicy::select(&genesis, &defaults), expected, "{work_chain}");
            assert_eq!(ActivationPolicy::select(&genesis, &strict_config), strict);

            genesis.recovery = Some(BitcoinRecovery::default());
            let policy = ActivationPolicy::select(&genesis, &strict_config);
            assert_eq!(policy, ActivationPolicy::UNCONDITIONAL);
        }
    }
}
