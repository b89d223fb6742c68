//! Selects the transaction that a command signs, so that a retry finds that of an earlier attempt.

use std::fmt::Display;

use anyhow::{Context, Result};
use futures::future::join_all;
use pawl_api::{
    ErrorCode, TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::Hash;
use pawl_chain::{AccountKey, Transaction, TransactionBody};
use pawl_node::STANDARD_ERROR;

use super::{node_pool::NodePool, report_marker::Reporter, salt_log::SaltLog, signing::sign_body};

/// The salt of a retry on a machine that has logged none. All such retries are one transaction.
/// On a recovered chain it stands for no salt, so that release 0.3.0 signs that transaction too.
const DEFAULT_SALT: Hash = Hash::ZERO;
/// A node's answers for a transaction that it does not find. A retry is sent after each of them, because
/// a node that is pruned or not current accepts transactions too. Only `NotFound` proves an absence.
const LOOKUP_MISS_CODES: &[ErrorCode] = &[
    ErrorCode::NotFound,
    ErrorCode::Syncing,
    ErrorCode::Conflict,
    ErrorCode::Pruned,
    ErrorCode::MissingRecoveryHistory,
];

/// Where a command's transaction comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    NewSalt,
    /// The salt of this machine's only equal command without `--nonce`.
    LoggedSalt,
    /// The default salt, because that command's salt is of a halted chain.
    HaltedChainSalt,
    /// Any machine can sign the transaction.
    DefaultSalt,
    /// A node has the transaction with this status, and this machine has not logged it.
    UnknownCommand(TransactionStatus),
    SignedFile,
}

impl Origin {
    pub fn get_reporter(self) -> Option<Reporter> {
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
}

pub struct AttemptSigner<'a> {
    pub key: &'a AccountKey,
    pub chain_id: Hash,
    pub body: TransactionBody,
    pub log: Option<&'a SaltLog>,
}

impl AttemptSigner<'_> {
    pub fn sign_first_attempt(&self) -> Attempt {
        let salt = Hash(rand::random());
        self.log_salt(&salt).unwrap_or_else(|it| report_salt_error(&it));
        let transaction = self.sign_for_chain(&self.chain_id, Some(salt));
        Attempt { transaction, origin: Origin::NewSalt, earlier_retries: Vec::new() }
    }

    /// Also considers the attempts on the halted chains that the present one continues.
    pub async fn sign_retry(&self, pool: &NodePool) -> Result<Attempt> {
        let links = pool.call(GetRecovery {}).await?.links;
        let halted_ids = Vec::from_iter(links.iter().map(|link| link.point.chain_id));
        let all_ids = [&halted_ids[..], &[self.chain_id]].concat();
        let sign_with_salt = |chain_id: &Hash, salt: Option<Hash>| {
            let is_first_chain = *chain_id == all_ids[0];
            self.sign_for_chain(
                chain_id,
                salt.filter(|salt| is_first_chain || *salt != DEFAULT_SALT),
            )
        };
        let sign_for_chains =
            |salt| Vec::from_iter(all_ids.iter().map(|chain_id| sign_with_salt(chain_id, salt)));
        let mut salts = self.list_salts(&halted_ids).await?;
        let has_default_salt = salts.iter().any(|(_, salt)| *salt == DEFAULT_SALT);
        // After the first entry, `DEFAULT_SALT` records a retry of that command, and no other command.
        let first_entry = salts.first().copied();
        salts.retain(|entry| entry.1 != DEFAULT_SALT || Some(*entry) == first_entry);
        // Release 0.3.0 signs without a salt where this one has `DEFAULT_SALT`, and logs nothing.
        let [unsalted, default_salted] = [None, Some(DEFAULT_SALT)].map(sign_for_chains);
        let mut earlier_retries = [&unsalted[..1], &default_salted].concat();
        let select_default_transaction = async |origin| {
            anyhow::Ok(
                match find_live_transaction(pool, &earlier_retries, LOOKUP_MISS_CODES).await? {
                    Some((transaction, status)) => {
                        let is_own = if transaction == unsalted[0] {
                            salts.is_empty()
                        } else {
                            has_default_salt
                        };
                        (transaction, if is_own { origin } else { Origin::UnknownCommand(status) })
                    }
                    None => {
                        if !has_default_salt {
                            self.log_salt(&DEFAULT_SALT)
                                .unwrap_or_else(|it| report_salt_error(&it));
                        }
                        (sign_with_salt(&self.chain_id, Some(DEFAULT_SALT)), origin)
                    }
                },
            )
        };
        let (transaction, origin) = match salts[..] {
            [] | [(_, DEFAULT_SALT)] => select_default_transaction(Origin::DefaultSalt).await?,
            [(chain_id, salt)] => {
                let transaction = self.sign_for_chain(&chain_id, Some(salt));
                let candidates = std::slice::from_ref(&transaction);
                if chain_id == self.chain_id
                    || find_live_transaction(pool, candidates, LOOKUP_MISS_CODES).await?.is_some()
                {
                    (transaction, Origin::LoggedSalt)
                } else {
                    // The caller lacks the new hash, so every machine must be able to compute it.
                    select_default_transaction(Origin::HaltedChainSalt).await?
                }
            }
            // Several commands signed this payment, and a retry of one must not report that of another.
            _ => {
                let salt = Hash(rand::random());
                // Later retries find this transaction only through the log.
                self.log_salt(&salt).context("cannot write to the salt log")?;
                (self.sign_for_chain(&self.chain_id, Some(salt)), Origin::NewSalt)
            }
        };
        // A retry logs a random salt only after two others.
        for (_, salt) in salts.into_iter().skip(2) {
            earlier_retries.extend(sign_for_chains(Some(salt)));
        }
        Ok(Attempt { transaction, origin, earlier_retries })
    }

    /// Returns the chain id and the salt of each logged attempt, oldest first.
    async fn list_salts(&self, halted_ids: &[Hash]) -> Result<Vec<(Hash, Hash)>> {
        let mut salts = Vec::new();
        let Some(log) = self.log else { return Ok(salts) };
        let mut add_salts = |log: &SaltLog, chain_id: Hash| {
            let logged = log.list_salts(&self.body.compute_signing_hash(&chain_id));
            logged.map(|logged| salts.extend(logged.into_iter().map(|salt| (chain_id, salt))))
        };
        for chain_id in halted_ids {
            add_salts(&SaltLog::open(chain_id, &self.body.sender).await?, *chain_id)?;
        }
        add_salts(log, self.chain_id)?;
        Ok(salts)
    }

    fn sign_for_chain(&self, chain_id: &Hash, salt: Option<Hash>) -> Transaction {
        sign_body(self.key, chain_id, self.body.clone(), salt)
    }

    fn log_salt(&self, salt: &Hash) -> std::io::Result<()> {
        let signing_hash = self.body.compute_signing_hash(&self.chain_id);
        self.log.map_or(Ok(()), |log| log.append_salt(&signing_hash, salt))
    }
}

/// Returns one of `transactions` that a node has and that has not failed, preferably a final one.
/// Unless one is final, fails if a lookup ends with an error that has none of `absence_codes`.
pub async fn find_live_transaction(
    pool: &NodePool,
    transactions: &[Transaction],
    absence_codes: &[ErrorCode],
) -> Result<Option<(Transaction, TransactionStatus)>> {
    let fetch_status = |transaction: &Transaction| {
        pool.call(GetTransaction { transaction_hash: transaction.get_hash() })
    };
    let results = join_all(transactions.iter().map(fetch_status)).await;
    let (mut live_transaction, mut lookup_error) = (None, None);
    for (transaction, result) in transactions.iter().zip(results) {
        match result.map(|info| info.status) {
            Ok(status @ TransactionStatus::Final) => {
                return Ok(Some((transaction.clone(), status)));
            }
            Ok(TransactionStatus::Failed) => {}
            Ok(status) => live_transaction = Some((transaction.clone(), status)),
            Err(error) if absence_codes.iter().any(|code| error.has_code(*code)) => {}
            Err(error) => lookup_error = Some(error.into()),
        }
    }
    lookup_error.map_or(Ok(live_transaction), Err)
}

pub fn report_salt_error(error: &impl Display) {
    STANDARD_ERROR.write_line(format_args!(
        "warning: the salt log is unavailable, so a retry with `--nonce` has another hash: {error:#}"
    ));
}
