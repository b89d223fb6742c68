//! Selects the transaction that a command signs, so that a retry finds that of an earlier attempt.

use std::fmt::Display;

use anyhow::{Context, Result};
use futures::future::join_all;
use pawl_api::{
    ErrorCode, TransactionInfo, TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::Hash;
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_client::ClientError;
use pawl_node::STANDARD_ERROR;

use super::{node_pool::NodePool, report_marker::Reporter, salt_log::SaltLog, signing::sign_body};

/// A node's answers for a transaction that it does not find. A retry is sent after each of them, because
/// a node that is pruned or not current accepts transactions too. Only `NotFound` proves an absence.
const LOOKUP_MISS_CODES: &[ErrorCode] = &[
    ErrorCode::NotFound,
    ErrorCode::Syncing,
    ErrorCode::Conflict,
    ErrorCode::Pruned,
    ErrorCode::MissingRecoveryHistory,
];

pub fn is_lookup_miss(error: &ClientError) -> bool {
    LOOKUP_MISS_CODES.iter().any(|code| error.has_code(*code))
}

/// Where a command's transaction comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    NewSalt,
    /// The salt of this machine's only equal command without `--nonce`.
    LoggedSalt,
    /// No salt, because that command's salt is of a halted chain.
    HaltedChainSalt,
    /// No salt, because this machine has logged none. All such retries are one transaction.
    Unsalted,
    SignedFile,
}

impl Origin {
    fn get_reporter(self) -> Option<Reporter> {
        match self {
            Self::SignedFile | Self::HaltedChainSalt => None,
            Self::LoggedSalt => Some(Reporter::Retry),
            _ => Some(Reporter::Exclusive),
        }
    }
}

pub struct Attempt {
    pub transaction: Transaction,
    pub origin: Origin,
    /// The equal transactions that earlier retries may have signed. A caller may lack their hashes.
    pub earlier_retries: Vec<Transaction>,
    /// The hashes of the equal transactions whose salts this machine had logged.
    pub logged_hashes: Vec<Hash>,
}

impl Attempt {
    pub fn new(transaction: Transaction, origin: Origin) -> Self {
        Self { transaction, origin, earlier_retries: Vec::new(), logged_hashes: Vec::new() }
    }

    /// Returns `None` if any number of commands may report the transaction.
    pub fn get_reporter(&self) -> Option<Reporter> {
        // Equal unlocks ask for one effect, so each of them has it.
        let is_unlock = matches!(self.transaction.get_body().action, Action::UnlockStake { .. });
        self.origin.get_reporter().filter(|_| !is_unlock)
    }
}

pub struct AttemptSigner<'a> {
    pub key: &'a AccountKey,
    pub chain_id: Hash,
    pub body: TransactionBody,
    pub log: Option<&'a SaltLog>,
}

impl AttemptSigner<'_> {
    /// Fails if an open log cannot store the salt, because a retry could then read an equal command's.
    pub fn sign_first_attempt(&self) -> Result<Attempt> {
        let salt = Hash(rand::random());
        self.log_salt(&salt)?;
        let transaction = self.sign_for_chain(&self.chain_id, Some(salt));
        Ok(Attempt::new(transaction, Origin::NewSalt))
    }

    /// Also considers the attempts on the halted chains that the present one continues.
    pub async fn sign_retry(&self, pool: &NodePool) -> Result<Attempt> {
        let links = pool.call(GetRecovery {}).await?.links;
        let halted_ids = Vec::from_iter(links.iter().map(|link| link.point.chain_id));
        let all_ids = [&halted_ids[..], &[self.chain_id]].concat();
        let sign_for_chains = |chain_ids: &[Hash], salt| {
            Vec::from_iter(chain_ids.iter().map(|chain_id| self.sign_for_chain(chain_id, salt)))
        };
        // The caller may lack the hash of a retry, so every machine must be able to compute it.
        let find_or_sign_unsalted = async |halted_attempts: &[Transaction]| {
            let fetch_status =
                async |transaction_hash| pool.call(GetTransaction { transaction_hash }).await;
            let live = find_live_transaction(halted_attempts, fetch_status, is_lookup_miss).await?;
            anyhow::Ok(live.map_or_else(|| self.sign_for_chain(&self.chain_id, None), |it| it.0))
        };
        let salts = self.list_salts(&halted_ids)?;
        let (transaction, origin) = match salts[..] {
            [] => (
                find_or_sign_unsalted(&sign_for_chains(&halted_ids, None)).await?,
                Origin::Unsalted,
            ),
            [(chain_id, salt)] if chain_id == self.chain_id => {
                (self.sign_for_chain(&chain_id, Some(salt)), Origin::LoggedSalt)
            }
            [(chain_id, salt)] => {
                let first_attempt = self.sign_for_chain(&chain_id, Some(salt));
                let mut halted_attempts = sign_for_chains(&halted_ids, None);
                halted_attempts.push(first_attempt.clone());
                let transaction = find_or_sign_unsalted(&halted_attempts).await?;
                let is_first_attempt = transaction == first_attempt;
                (
                    transaction,
                    if is_first_attempt { Origin::LoggedSalt } else { Origin::HaltedChainSalt },
                )
            }
            // Several commands signed this payment, and a retry of one must not report that of another.
            _ => {
                let salt = Hash(rand::random());
                // Later retries find this transaction only through the log.
                self.log_salt(&salt)?;
                (self.sign_for_chain(&self.chain_id, Some(salt)), Origin::NewSalt)
            }
        };
        let logged_hashes = Vec::from_iter(
            salts
                .iter()
                .map(|(chain_id, salt)| self.sign_for_chain(chain_id, Some(*salt)).get_hash()),
        );
        let mut earlier_retries = sign_for_chains(&all_ids, None);
        // A retry logs a random salt only after two others.
        for (_, salt) in salts.into_iter().skip(2) {
            earlier_retries.extend(sign_for_chains(&all_ids, Some(salt)));
        }
        Ok(Attempt { transaction, origin, earlier_retries, logged_hashes })
    }

    /// Returns the chain id and the salt of each logged attempt, oldest first.
    fn list_salts(&self, halted_ids: &[Hash]) -> Result<Vec<(Hash, Hash)>> {
        let mut salts = Vec::new();
        let Some(log) = self.log else { return Ok(salts) };
        let mut add_salts = |log: &SaltLog, chain_id: Hash| {
            let logged = log.list_salts(&self.body.compute_signing_hash(&chain_id));
            logged.map(|logged| salts.extend(logged.into_iter().map(|salt| (chain_id, salt))))
        };
        for chain_id in halted_ids {
            add_salts(&SaltLog::open(chain_id, &self.body.sender)?, *chain_id)?;
        }
        add_salts(log, self.chain_id)?;
        Ok(salts)
    }

    fn sign_for_chain(&self, chain_id: &Hash, salt: Option<Hash>) -> Transaction {
        sign_body(self.key, chain_id, self.body.clone(), salt)
    }

    fn log_salt(&self, salt: &Hash) -> Result<()> {
        let signing_hash = self.body.compute_signing_hash(&self.chain_id);
        self.log
            .map_or(Ok(()), |log| log.append_salt(&signing_hash, salt))
            .context("cannot write to the salt log")
    }
}

/// Returns one of `transactions` that a node has and that has not failed, preferably a final one.
/// Unless one is final, fails if `fetch_status` ends with an error for which `is_absent` is false.
pub async fn find_live_transaction(
    transactions: &[Transaction],
    fetch_status: impl AsyncFn(Hash) -> Result<TransactionInfo, ClientError>,
    is_absent: impl Fn(&ClientError) -> bool,
) -> Result<Option<(Transaction, TransactionStatus)>> {
    let results = join_all(transactions.iter().map(|it| fetch_status(it.get_hash()))).await;
    let (mut live_transaction, mut lookup_error) = (None, None);
    for (transaction, result) in transactions.iter().zip(results) {
        match result.map(|info| info.status) {
            Ok(status @ TransactionStatus::Final) => {
                return Ok(Some((transaction.clone(), status)));
            }
            Ok(TransactionStatus::Failed) => {}
            Ok(status) => live_transaction = Some((transaction.clone(), status)),
            Err(error) if is_absent(&error) => {}
            Err(error) => lookup_error = Some(error.into()),
        }
    }
    lookup_error.map_or(Ok(live_transaction), Err)
}

pub fn report_salt_error(error: &impl Display) {
    STANDARD_ERROR.write_line(format_args!(
        "warning: the salt log is unavailable, so a retry with `--nonce` needs a writable XDG_DATA_HOME, and has another hash: {error:#}"
    ));
}
