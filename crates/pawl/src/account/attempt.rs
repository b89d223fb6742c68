//! Selects the transaction that a command signs, so that a retry finds that of an earlier attempt.

use std::fmt::Display;

use anyhow::Result;
use futures::future::join_all;
use pawl_api::{
    TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::Hash;
use pawl_chain::{AccountKey, Transaction, TransactionBody};
use pawl_node::STANDARD_ERROR;

use super::{node_pool::NodePool, report_marker::Reporter, salt_log::SaltLog, signing::sign_body};

/// The salt of a retry on a machine that has logged none. All such retries are one transaction.
const DEFAULT_SALT: Hash = Hash::ZERO;

/// Where a command's transaction comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    NewSalt,
    /// The salt of this machine's only equal command without `--nonce`.
    LoggedSalt,
    /// That salt on a later chain than its command's, where only retries sign with it.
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
        let transaction = self.sign_and_log(Hash(rand::random()));
        Attempt { transaction, origin: Origin::NewSalt, earlier_retries: Vec::new() }
    }

    /// Also considers the attempts on the halted chains that the present one continues.
    pub async fn sign_retry(&self, pool: &NodePool) -> Result<Attempt> {
        // A failed call leaves an attempt unnoticed. That is safe, because a recovery keeps the nonces.
        let links = pool.call(GetRecovery {}).await.unwrap_or_default().links;
        let halted_ids = Vec::from_iter(links.iter().map(|link| link.point.chain_id));
        let all_ids = [&halted_ids[..], &[self.chain_id]].concat();
        let sign_for_chains = |chain_ids: &[Hash], salt| {
            Vec::from_iter(chain_ids.iter().map(|chain_id| self.sign_for_chain(chain_id, salt)))
        };
        let salts = self.list_salts(&halted_ids).await?;
        // Release 0.3.0 signs without a salt where this one has `DEFAULT_SALT`, and logs nothing.
        let [unsalted, default_salted] =
            [None, Some(DEFAULT_SALT)].map(|salt| sign_for_chains(&all_ids, salt));
        let (transaction, origin) = match salts[..] {
            [] => match tokio::join!(
                find_live_transaction(pool, &default_salted),
                find_live_transaction(pool, &unsalted)
            ) {
                (Some((transaction, status)), _) => (transaction, Origin::UnknownCommand(status)),
                (None, Some((transaction, _))) => (transaction, Origin::DefaultSalt),
                (None, None) => (self.sign_and_log(DEFAULT_SALT), Origin::DefaultSalt),
            },
            [(first_chain_id, salt)] => {
                let halted_attempts = sign_for_chains(&halted_ids, Some(salt));
                let transaction = match find_live_transaction(pool, &halted_attempts).await {
                    Some((transaction, _)) => transaction,
                    None => self.sign_for_chain(&self.chain_id, Some(salt)),
                };
                let origin = if salt == DEFAULT_SALT {
                    Origin::DefaultSalt
                } else if transaction == self.sign_for_chain(&first_chain_id, Some(salt)) {
                    Origin::LoggedSalt
                } else {
                    Origin::HaltedChainSalt
                };
                (transaction, origin)
            }
            // Several commands signed this payment, and a retry of one must not report that of another.
            _ => (self.sign_and_log(Hash(rand::random())), Origin::NewSalt),
        };
        let mut earlier_retries = [unsalted, default_salted].concat();
        // A retry logs a random salt only after two others.
        for (_, salt) in salts.into_iter().skip(2) {
            earlier_retries.extend(sign_for_chains(&all_ids, Some(salt)));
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

    fn sign_and_log(&self, salt: Hash) -> Transaction {
        let signing_hash = self.body.compute_signing_hash(&self.chain_id);
        if let Some(Err(error)) = self.log.map(|log| log.append_salt(&signing_hash, &salt)) {
            report_salt_error(&error);
        }
        self.sign_for_chain(&self.chain_id, Some(salt))
    }
}

/// Returns one of `transactions` that a node has and that has not failed, preferably a final one.
pub async fn find_live_transaction(
    pool: &NodePool,
    transactions: &[Transaction],
) -> Option<(Transaction, TransactionStatus)> {
    let fetch_status = async |transaction: &Transaction| {
        let call = pool.call(GetTransaction { transaction_hash: transaction.get_hash() });
        let status = call.await.ok()?.status;
        (status != TransactionStatus::Failed).then(|| (transaction.clone(), status))
    };
    let results = join_all(transactions.iter().map(fetch_status)).await;
    results.into_iter().flatten().max_by_key(|(_, status)| *status == TransactionStatus::Final)
}

pub fn report_salt_error(error: &impl Display) {
    STANDARD_ERROR.write_line(format_args!(
        "warning: the salt log is unavailable, so a retry with `--nonce` has another hash: {error:#}"
    ));
}
