//! Locks, shows, renews and withdraws stake with a node's wallet.

use std::{
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{FeeRate, OutPoint, Transaction, consensus::encode::serialize_hex};
use pawl_api::{
    ErrorCode, TransactionStatus,
    methods::{GetStakeTable, GetTransaction},
    work_chain::{GetLockedStake, GetWorkChain, LockedStake},
};
use pawl_bitcoin::{
    ANY_OWNER, GenesisStake, OwnerKey, StakeLock, StakeOutput, StakeOwner, convert_hash,
};
use pawl_bitcoin_driver::{CallError, NodeHash};
use pawl_certificate::{Amount, Bls, Hash, ProtocolVersion, StakeRegistration};
use pawl_node::{STANDARD_ERROR, signer_files::write_private_file};
use serde::{Deserialize, de::IgnoredAny};
use tokio::time::{Instant, sleep};

use super::{
    StakeFile, WorkNodeOptions, find_output, lock_transactions::LockTransactions, wallet::Wallet,
};
use crate::account::{NodeOptions, RegistrationFile};

const DAY: Duration = Duration::from_secs(86_400);
/// A longer lock is more likely a typing error than a wish, and nothing can shorten it.
const MAX_LOCK_DURATION: Duration = DAY.saturating_mul(5 * 366);
/// A node may lack a checkpoint for this long after another one has reported it.
const MAX_STALENESS: Duration = Duration::from_secs(5);
/// `RPC_VERIFY_ALREADY_IN_CHAIN`.
const ALREADY_MINED_CODE: i32 = -27;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

const SHORTFALL_CAUSE: &str = "after large withdrawals each key keeps only its former share, until the \
                               stake_shortfall of pawl_getWorkChain is locked or stake.lock_time has passed";

/// What `lock` and `renew` take on a Bitcoin-family chain.
#[derive(clap::Args)]
pub struct LockOptions {
    /// With --work-chain-url: how long the coins cannot move, such as 180days
    #[arg(long, value_name = "DURATION", requires = "work_chain_url")]
    duration: Option<humantime::Duration>,
    /// With --work-chain-url: the file that records the stake. A command that is repeated with the
    /// same file sends the same transactions again, and pays nothing more
    #[arg(long, value_name = "FILE", default_value = "stake.json")]
    pub(super) output: PathBuf,
    /// With --work-chain-url: lock stake for `pawl genesis new`, and call no pawl node
    #[arg(long, requires = "work_chain_url")]
    pub before_genesis: bool,
    /// With --work-chain-url: send nothing, and write the two transactions as PSBTs beside --output.
    /// The wallet may be watch-only
    #[arg(long, requires = "work_chain_url")]
    pub psbt: bool,
}

pub struct Staker<'a> {
    pub wallet: Wallet,
    pub(super) pawl: &'a NodeOptions,
    fee_rate: Option<FeeRate>,
}

/// What the finality layer makes of one stake output.
struct CountedStake {
    key_stake: Option<LockedStake>,
    /// The units that count and until when, or why none do.
    description: Result<String, &'static str>,
}

pub(super) fn format_time(unix_seconds: u32) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_seconds.into()))
        .to_string()
}

impl<'a> Staker<'a> {
    /// `fee_rate` is in units per virtual byte.
    pub async fn connect(
        node: &WorkNodeOptions,
        pawl: &'a NodeOptions,
        fee_rate: Option<u32>,
    ) -> Result<Self> {
        let wallet = Wallet::connect(node.create_client()?).await?;
        Ok(Self { wallet, pawl, fee_rate: fee_rate.map(FeeRate::from_sat_per_vb_u32) })
    }

    pub async fn print_owner(&self) -> Result<()> {
        let owner = self.wallet.ensure_owner_key().await?.compute_address();
        self.pawl.print_result(&serde_json::json!({ "owner": owner }), &owner.to_string())
    }

    pub(super) async fn select_fee_rate(&self) -> Result<FeeRate> {
        match self.fee_rate {
            Some(fee_rate) => Ok(fee_rate),
            None => self.wallet.estimate_fee_rate().await,
        }
    }

    /// Returns the lock time, unless the network would ignore such a lock of `amount`.
    pub(super) async fn check_lock(
        &self,
        registration: &StakeRegistration,
        owner_key: OwnerKey,
        amount: Amount,
        options: &LockOptions,
    ) -> Result<u32> {
        let duration = *options.duration.context("--duration is required with --work-chain-url")?;
        ensure!(
            duration <= MAX_LOCK_DURATION,
            "--duration is above 5 years, and a lock cannot be shortened"
        );
        let lock_time =
            (UNIX_EPOCH.elapsed()? + duration).as_secs().try_into().context("--duration")?;
        if !options.before_genesis {
            self.check_eligibility(registration, owner_key, amount, duration).await?;
        }
        Ok(lock_time)
    }

    async fn check_eligibility(
        &self,
        registration: &StakeRegistration,
        owner_key: OwnerKey,
        amount: Amount,
        duration: Duration,
    ) -> Result<()> {
        let (client, network) = (self.pawl.create_pool()?, self.wallet.get_network());
        let chain = client.call(GetWorkChain {}).await.context(
            "--rpc-url must be a pawl node beside this chain; before the genesis exists, pass --before-genesis",
        )?;
        let anchor =
            self.wallet.client.call::<NodeHash>("getblockhash", [chain.anchor_height]).await;
        ensure!(
            anchor.is_ok_and(|hash| hash.0 == chain.anchor_hash),
            "the wallet's {network} node lacks the anchor block of the pawl node's {} chain",
            chain.network
        );
        let version = client.get_status().await?.protocol_version;
        let result =
            owner_key.verify_registration(registration, &Bls::default(), ProtocolVersion(version));
        ensure!(
            result.is_ok(),
            "an open registration needs protocol version 5, and the network has {version}; ask the signer for one with --owner"
        );
        let stake = client.call(GetLockedStake { public_key: registration.public_key }).await?;
        ensure!(
            !stake.as_ref().is_some_and(|it| it.is_excluded),
            "this key has signed twice and is never drawn"
        );
        ensure!(
            !stake.as_ref().is_some_and(|it| it.is_suspended),
            "this key is suspended, so a lock for it would not count; lock once its signer runs again"
        );
        ensure!(
            amount >= chain.minimum_stake,
            "{amount} units are below the minimum stake of {}",
            chain.minimum_stake
        );
        let is_listed =
            stake.as_ref().is_some_and(|it| it.amount.0 > 0 && it.minimum_first_amount.is_none());
        let total = stake.map_or(0, |stake| stake.amount.0);
        ensure!(
            total.saturating_add(amount.0) >= chain.minimum_first_stake.0 || is_listed,
            "a new key is drawn only with one seat's share of the stake, which is {} units",
            chain.minimum_first_stake
        );
        let min_duration = Duration::from_millis(chain.min_lock_duration_ms);
        ensure!(
            duration >= min_duration,
            "stake that is locked for less than {} is never drawn; choose a longer --duration",
            humantime::format_duration(Duration::from_secs(min_duration.as_secs() + 1))
        );
        // A refusal would keep small stakers from ending the shortfall together.
        if amount < chain.stake_shortfall {
            STANDARD_ERROR.write_line(format_args!(
                "warning: the network lacks {} units of stake, so this lock alone gets no seat; {SHORTFALL_CAUSE}",
                chain.stake_shortfall
            ));
        }
        Ok(())
    }

    /// Returns the wallet's key that the registration `file` at `path` names, or its owner key if that is open.
    pub(super) async fn select_owner_key(
        &self,
        file: &RegistrationFile,
        path: &Path,
    ) -> Result<OwnerKey> {
        if file.owner == ANY_OWNER {
            return self.wallet.ensure_owner_key().await;
        }
        self.wallet.find_owner_key(file.owner).await?.with_context(|| {
            format!(
                "owner in {} is {}, not this wallet's; `pawl stake owner` prints that",
                path.display(),
                file.owner
            )
        })
    }

    pub async fn lock_stake(
        &self,
        amount: Amount,
        registration_file: &Path,
        options: &LockOptions,
    ) -> Result<GenesisStake> {
        let file = RegistrationFile::load(registration_file)?;
        let registration = file.registration.clone();
        if options.output.exists() {
            let is_same =
                |stake: &GenesisStake| stake.registration == registration && stake.amount == amount;
            return self.repeat_lock(options, |file| Ok(is_same(&file.stake))).await;
        }
        let key = self.select_owner_key(&file, registration_file).await?;
        let lock_time = self.check_lock(&registration, key, amount, options).await?;
        let (owner, fee_rate) = (self.wallet.load_owner(key).await?, self.select_fee_rate().await?);
        let total =
            amount.0.saturating_add(owner.compute_lock_fee(&registration, lock_time, fee_rate).0);
        let script = owner.create_funding_script(&registration);
        let funding =
            self.wallet.sign_payment(&script, bitcoin::Amount::from_sat(total), fee_rate).await?;
        let file = create_stake_file(&owner, funding, registration, lock_time, fee_rate)?;
        self.send_lock(&file, &options.output).await
    }

    /// Moves the coins of an ended lock into a new one, for the same key.
    pub async fn renew_stake(
        &self,
        stake_file: &Path,
        options: &LockOptions,
    ) -> Result<GenesisStake> {
        let stake = StakeFile::load(stake_file)?.stake;
        if options.output.exists() {
            let is_renewal = |file: &StakeFile| {
                let Some(first) = file.transactions.first() else { return Ok(false) };
                let first: Transaction = bitcoin::consensus::encode::deserialize_hex(first)?;
                Ok(first
                    .input
                    .iter()
                    .any(|it| convert_hash(it.previous_output.txid) == stake.transaction_hash))
            };
            return self.repeat_lock(options, is_renewal).await;
        }
        self.require_renewable(&stake).await?;
        let key = stake.lock.owner_key;
        let (owner, fee_rate) =
            (self.wallet.load_owner(stake.lock.owner_key).await?, self.select_fee_rate().await?);
        let lock_time = self.check_lock(&stake.registration, key, stake.amount, options).await?;
        let script = owner.create_funding_script(&stake.registration);
        let funding = owner.create_withdrawal(&convert_stake(&stake), script, fee_rate)?;
        let file = create_stake_file(&owner, funding, stake.registration, lock_time, fee_rate)?;
        // The fees may have taken the amount below a minimum.
        self.check_lock(&file.stake.registration, key, file.stake.amount, options).await?;
        self.send_lock(&file, &options.output).await
    }

    pub(super) async fn require_renewable(&self, stake: &GenesisStake) -> Result<()> {
        self.require_spendable(stake).await.context(
            "an absolute lock cannot be extended; to keep seats without a gap, `pawl stake lock` other coins for the same key",
        )
    }

    /// Pays the coins of an ended lock to `address` or the wallet, and returns the transaction's hash.
    pub async fn withdraw_stake(&self, stake_file: &Path, address: Option<&str>) -> Result<Hash> {
        let stake = StakeFile::load(stake_file)?.stake;
        self.require_spendable(&stake).await?;
        let (owner, fee_rate) =
            (self.wallet.load_owner(stake.lock.owner_key).await?, self.select_fee_rate().await?);
        let script = match address {
            Some(address) => self.wallet.get_network().parse_address(address).context("--to")?,
            None => self.wallet.create_receiving_script().await?,
        };
        let withdrawal = owner.create_withdrawal(&convert_stake(&stake), script, fee_rate)?;
        self.send_withdrawal(&stake, &withdrawal).await
    }

    /// Succeeds also if the node already has `withdrawal`, or pawl knows it as mined.
    pub(super) async fn send_withdrawal(
        &self,
        stake: &GenesisStake,
        withdrawal: &Transaction,
    ) -> Result<Hash> {
        let hash = convert_hash(withdrawal.compute_txid());
        match self.wallet.client.call("sendrawtransaction", [serialize_hex(withdrawal)]).await {
            Ok(NodeHash(_)) | Err(CallError::Refused { code: ALREADY_MINED_CODE, .. }) => Ok(hash),
            // The node recognizes a mined transaction only by an unspent output.
            Err(_) if self.is_mined(hash).await => Ok(hash),
            Err(error) => self.require_spendable(stake).await.and(Err(error.into())),
        }
    }

    /// Returns false also if no pawl node answers.
    async fn is_mined(&self, transaction_hash: Hash) -> bool {
        let Ok(client) = self.pawl.create_pool() else { return false };
        let result = client.call(GetTransaction { transaction_hash }).await;
        result.is_ok_and(|it| {
            matches!(it.status, TransactionStatus::Mined | TransactionStatus::Final)
        })
    }

    /// Makes the node write its mempool, which has the transaction `hash`, to disk.
    pub async fn save_mempool(&self, hash: Hash) -> Result<()> {
        let result = self.wallet.client.call::<IgnoredAny>("savemempool", ()).await;
        result.map(drop).with_context(|| format!("transaction {hash} is sent, and may still take effect, but the node did not save it"))
    }

    async fn get_median_time(&self) -> Result<u32> {
        #[derive(Deserialize)]
        struct ChainInfo {
            mediantime: u32,
        }
        Ok(self.wallet.client.call::<ChainInfo>("getblockchaininfo", ()).await?.mediantime)
    }

    async fn require_spendable(&self, stake: &GenesisStake) -> Result<()> {
        let GenesisStake { transaction_hash, output_index, lock, .. } = stake;
        let output = find_output(&self.wallet.client, stake).await?;
        ensure!(
            output.is_some(),
            "output {transaction_hash}:{output_index} is already spent, or was never sent"
        );
        let median_time = self.get_median_time().await?;
        ensure!(
            median_time > lock.lock_time,
            "the stake is locked until {}, and the chain's median time is {}",
            format_time(lock.lock_time),
            format_time(median_time)
        );
        Ok(())
    }

    /// Writes `file` before it sends anything, so that no failure loses the coins.
    async fn send_lock(&self, file: &StakeFile, path: &Path) -> Result<GenesisStake> {
        let transactions = LockTransactions::new(&self.wallet.client, file)?;
        transactions.check_acceptance().await?;
        write_private_file(path, (serde_json::to_string_pretty(file)? + "\n").as_bytes())?;
        STANDARD_ERROR.write_line(format_args!(
            "Created {}. It holds no secret; keep it to withdraw the stake after {}.",
            path.display(),
            format_time(file.stake.lock.lock_time)
        ));
        transactions.send_transactions(path).await.map(|()| file.stake.clone())
    }

    async fn repeat_lock(
        &self,
        options: &LockOptions,
        is_same: impl Fn(&StakeFile) -> Result<bool>,
    ) -> Result<GenesisStake> {
        let path = &options.output;
        let file = StakeFile::load(path)?;
        ensure!(
            is_same(&file)?,
            "{} records another stake; choose a new file with --output",
            path.display()
        );
        self.resume_lock(&file, path, options.before_genesis).await?;
        STANDARD_ERROR.write_line(format_args!(
            "{} exists, so its stake, which is locked until {}, is sent again and nothing more is paid.",
            path.display(),
            format_time(file.stake.lock.lock_time)
        ));
        Ok(file.stake)
    }

    /// Sends the transactions of the existing `file` at `path`. If that moves coins, the stake must still count.
    pub(super) async fn resume_lock(
        &self,
        file: &StakeFile,
        path: &Path,
        is_before_genesis: bool,
    ) -> Result<()> {
        let transactions = LockTransactions::new(&self.wallet.client, file)?;
        let is_payment_unsent = transactions.is_payment_unsent().await?;
        if is_payment_unsent {
            transactions.check_acceptance().await?;
        }
        // The payment of a PSBT leaves the coins in the owner's wallet, so only the lock commits them.
        if is_payment_unsent
            || (file.unsigned_lock.is_some() && transactions.is_funding_unspent().await?)
        {
            let GenesisStake { registration, amount, lock, .. } = &file.stake;
            let duration =
                Duration::from_secs(lock.lock_time.into()).saturating_sub(UNIX_EPOCH.elapsed()?);
            if !is_before_genesis {
                let result =
                    self.check_eligibility(registration, lock.owner_key, *amount, duration).await;
                result.with_context(|| {
                    let name = if is_payment_unsent { "payment" } else { "lock" };
                    format!(
                        "the node lacks the {name} of {}, which is not sent again",
                        path.display()
                    )
                })?;
            }
        }
        transactions.send_transactions(path).await
    }

    /// Fails unless `stake`, whose transaction is final, counts.
    pub async fn require_counted(&self, stake: &GenesisStake) -> Result<()> {
        let deadline = Instant::now() + MAX_STALENESS;
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            match self.fetch_counted_stake(stake).await.map(|it| it.description) {
                Ok(Ok(_)) => return Ok(()),
                _ if !is_last_attempt => sleep(POLL_INTERVAL).await,
                Ok(Err(cause)) => bail!(
                    "the coins are locked until {}, but do not count as stake: {cause}",
                    format_time(stake.lock.lock_time)
                ),
                Err(error) => {
                    return Err(error.context(
                        "the lock is final, but no node says whether it counts; repeat the command",
                    ));
                }
            }
        }
    }

    async fn fetch_counted_stake(&self, stake: &GenesisStake) -> Result<CountedStake> {
        let GenesisStake { transaction_hash, output_index, lock, .. } = *stake;
        let client = self.pawl.create_pool()?;
        // This is read first, so that the key's stake includes a transaction that it shows as final.
        let transaction = client.call(GetTransaction { transaction_hash }).await;
        let (key_stake, chain) = tokio::try_join!(
            client.call(GetLockedStake { public_key: stake.registration.public_key }),
            client.call(GetWorkChain {})
        )?;
        let mut outputs = key_stake.iter().flat_map(|it| &it.outputs);
        let output = outputs
            .find(|it| (it.transaction_hash, it.output_index) == (transaction_hash, output_index));
        let end_time = lock.lock_time.saturating_sub((chain.lock_margin_ms / 1000) as u32);
        let has_ended = u64::from(end_time) < UNIX_EPOCH.elapsed()?.as_secs();
        let is_too_small =
            key_stake.as_ref().is_some_and(|it| Some(it.amount) < it.minimum_first_amount);
        let is_suspended = key_stake.as_ref().is_some_and(|it| it.is_suspended);
        let is_drawn = match &key_stake {
            Some(key) if chain.stake_shortfall.0 > 0 => {
                let term = client.get_status().await?.term;
                let entries = client.call(GetStakeTable { term }).await?.entries;
                entries.iter().any(|it| it.public_key == key.public_key && it.amount >= key.amount)
            }
            _ => true,
        };
        let description = match (output, transaction) {
            _ if key_stake.as_ref().is_some_and(|it| it.is_excluded) => {
                Err("its key has signed twice")
            }
            (Some(output), _) if output.staked_amount.0 > 0 && is_too_small => {
                Err("a new key needs one seat's share of all stake; lock more for it")
            }
            (Some(output), _) if output.staked_amount.0 > 0 && is_suspended => {
                Err("its key is suspended until its signer runs again")
            }
            (Some(output), _) if output.staked_amount.0 > 0 && !is_drawn => Err(SHORTFALL_CAUSE),
            (Some(output), _) if output.staked_amount.0 > 0 && has_ended => Ok(format!(
                "{} units, until enough other stake is locked or they are withdrawn; keep the signer running while it has seats",
                output.staked_amount
            )),
            (Some(output), _) if output.staked_amount.0 > 0 => {
                Ok(format!("{} units, until {}", output.staked_amount, format_time(end_time)))
            }
            (Some(_), _) => {
                Err("the lock ends within stake.lock_time, or its key stayed suspended")
            }
            (None, _) if find_output(&self.wallet.client, stake).await?.is_none() => {
                Err("the output is spent, or was never sent")
            }
            (None, Ok(info)) if info.checkpoint_height == Some(0) => {
                Err("the output precedes the anchor, and is not in the genesis")
            }
            (None, Ok(info)) if info.status == TransactionStatus::Final => Err(
                "when it became final, the lock ended within stake.lock_time, or was below minimum_stake",
            ),
            (None, Ok(_)) => Err("the output is not final yet"),
            (None, Err(error)) if error.has_code(ErrorCode::NotFound) => Err(
                "the pawl node has not seen the output, or it precedes the anchor and is not in the genesis",
            ),
            (None, Err(error)) => return Err(error.into()),
        };
        Ok(CountedStake { key_stake, description })
    }

    /// Shows the output as the wallet's node sees it, and its key's stake if a pawl node answers.
    pub async fn show_stake(&self, stake_file: &Path) -> Result<()> {
        let stake = StakeFile::load(stake_file)?.stake;
        let GenesisStake { transaction_hash, output_index, amount, lock, .. } = stake;
        let public_key = stake.registration.public_key;
        let confirmations =
            find_output(&self.wallet.client, &stake).await?.map(|it| it.confirmations);
        let is_spendable =
            confirmations.is_some() && self.get_median_time().await? > lock.lock_time;
        let state = match confirmations {
            None => "spent, or never sent".into(),
            Some(_) if is_spendable => "free to withdraw or renew".into(),
            Some(count) => format!("locked, {count} confirmations"),
        };
        let mut lines = vec![
            format!("Public key    {public_key}"),
            format!("Output        {transaction_hash}:{output_index}"),
            format!("Amount        {amount}"),
            format!("Locked until  {}", format_time(lock.lock_time)),
            format!("State         {state}"),
        ];
        let answers = self.fetch_counted_stake(&stake).await;
        match &answers {
            Ok(counted_stake) => lines.extend(describe_key_stake(counted_stake)),
            Err(error) => lines.push(format!("Counted       unknown: {error}")),
        }
        let value = serde_json::json!({
            "stake": stake,
            "confirmations": confirmations,
            "is_spendable": is_spendable,
            "key": answers.ok().and_then(|it| it.key_stake),
        });
        self.pawl.print_result(&value, &lines.join("\n"))
    }
}

fn describe_key_stake(CountedStake { key_stake, description }: &CountedStake) -> Vec<String> {
    let counted = description.clone().unwrap_or_else(|cause| format!("no; {cause}"));
    let describe_key = |key: &LockedStake| {
        let state = match key {
            LockedStake { is_excluded: true, .. } => "; excluded for double signing",
            LockedStake { is_suspended: true, .. } => "; suspended until its signer runs again",
            _ => "",
        };
        format!("Key's stake   {} units, {} seats{state}", key.amount, key.seats)
    };
    [format!("Counted       {counted}")]
        .into_iter()
        .chain(key_stake.as_ref().map(describe_key))
        .collect()
}

fn convert_stake(stake: &GenesisStake) -> StakeOutput {
    let GenesisStake { transaction_hash, output_index, amount, lock, .. } = *stake;
    let public_key = stake.registration.public_key;
    StakeOutput { transaction_hash, output_index, public_key, amount, staked_amount: amount, lock }
}

/// `funding` pays the owner's funding script for `registration`.
fn create_stake_file(
    owner: &StakeOwner,
    funding: Transaction,
    registration: StakeRegistration,
    lock_time: u32,
    fee_rate: FeeRate,
) -> Result<StakeFile> {
    let script = owner.create_funding_script(&registration);
    let output = (0..).zip(&funding.output).find(|(_, output)| output.script_pubkey == script);
    let (index, output) =
        output.context("the wallet's transaction does not pay the funding script")?;
    let input = (OutPoint::new(funding.compute_txid(), index), Amount(output.value.to_sat()));
    let lock = owner.create_lock(input, &registration, lock_time, fee_rate)?;
    let stake = GenesisStake {
        transaction_hash: convert_hash(lock.compute_txid()),
        output_index: 0,
        amount: Amount(lock.output[0].value.to_sat()),
        lock: StakeLock { owner_key: owner.get_owner_key(), lock_time },
        registration,
    };
    let transactions = vec![serialize_hex(&funding), serialize_hex(&lock)];
    Ok(StakeFile { stake, transactions, unsigned_lock: None })
}
