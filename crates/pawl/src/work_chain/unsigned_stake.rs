//! Writes the transactions of a lock, a renewal or a withdrawal as PSBTs, and sends them once they are signed.
//!
//! A lock must reveal its registration in a witness, by a script that no wallet signs. So its payment has two
//! outputs: a small one with that script and a single-use key, and the rest at the owner's own address. The lock
//! spends both, so no key on this machine ever controls the stake.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{
    FeeRate, OutPoint, Psbt, ScriptBuf, Transaction, TxOut,
    consensus::encode::{deserialize_hex, serialize_hex},
    script::PushBytesBuf,
    secp256k1::SecretKey,
};
use pawl_bitcoin::{
    GenesisStake, OwnerKey, StakeLock, StakeOwner, compute_fee, convert_hash, to_node_hash,
};
use pawl_certificate::{Amount, Hash, StakeRegistration};
use pawl_node::{STANDARD_ERROR, signer_files::write_private_file};
use serde_json::json;

use super::{
    StakeFile,
    psbt::{combine_files, finalize_psbt, write_psbt},
    stake::{LockOptions, Staker, format_time},
};
use crate::account::RegistrationFile;

/// The value of the output that reveals the registration. It exceeds the dust limits of Litecoin and Bitcoin.
pub(super) const REGISTRATION_VALUE: bitcoin::Amount = bitcoin::Amount::from_sat(10_000);

/// What `pawl stake send` has sent.
pub enum SentTransaction {
    Lock(Box<GenesisStake>),
    Withdrawal(Hash),
}

/// A lock whose payment is not yet known.
struct LockPlan {
    /// Signs the output that reveals `registration`. It is discarded with the plan.
    revealer: StakeOwner,
    registration: StakeRegistration,
    lock: StakeLock,
    fee: bitcoin::Amount,
}

impl LockPlan {
    fn new(registration: StakeRegistration, lock: StakeLock, fee_rate: FeeRate) -> Result<Self> {
        let revealer = StakeOwner::new(SecretKey::from_slice(&rand::random::<[u8; 32]>())?);
        let fee = compute_fee(&revealer.create_two_input_lock(&registration, &lock), fee_rate);
        Ok(Self { revealer, registration, lock, fee: bitcoin::Amount::from_sat(fee.0) })
    }

    /// Returns the scripts of the first two outputs of the payment.
    fn create_payment_scripts(&self) -> Result<[ScriptBuf; 2]> {
        let owner_script = self.lock.owner_key.create_key_hash_script().context("owner_key")?;
        Ok([self.revealer.create_funding_script(&self.registration), owner_script])
    }

    /// Returns the lock that spends `payment`, with the witness of input 0 and without that of input 1.
    fn create_lock(&self, payment: &Transaction) -> Result<Transaction> {
        let scripts = payment.output.iter().map(|output| &output.script_pubkey);
        ensure!(
            scripts.take(2).eq(&self.create_payment_scripts()?),
            "the wallet has changed the outputs of the payment"
        );
        let mut lock = self.revealer.create_two_input_lock(&self.registration, &self.lock);
        for (index, input) in (0..).zip(&mut lock.input) {
            input.previous_output = OutPoint::new(payment.compute_txid(), index);
        }
        let total = payment.output[0].value + payment.output[1].value;
        lock.output[0].value = subtract_fee(total, self.fee)?;
        self.revealer.replace_signature(&mut lock, payment.output[0].value);
        lock.input[1].witness.clear();
        Ok(lock)
    }
}

/// Fails unless the rest is safely above the dust limit.
fn subtract_fee(amount: bitcoin::Amount, fee: bitcoin::Amount) -> Result<bitcoin::Amount> {
    let rest = amount.checked_sub(fee).filter(|rest| *rest >= REGISTRATION_VALUE);
    rest.with_context(|| {
        format!(
            "{} units do not cover {} units and a spendable output",
            amount.to_sat(),
            fee.to_sat()
        )
    })
}

/// Returns the transaction with the hash that it will have once it is signed.
fn predict_transaction(psbt: &Psbt) -> Result<Transaction> {
    let mut transaction = psbt.unsigned_tx.clone();
    for (index, input) in psbt.inputs.iter().enumerate() {
        match &input.redeem_script {
            Some(script) if script.is_witness_program() => {
                let push = PushBytesBuf::try_from(script.to_bytes())?;
                transaction.input[index].script_sig =
                    ScriptBuf::builder().push_slice(push).into_script();
            }
            _ => ensure!(
                psbt.spend_utxo(index)?.script_pubkey.is_witness_program(),
                "the wallet selected coins that are not SegWit outputs, so the payment's hash is unknown \
                 until it is signed; first send the amount to a bech32 address of this wallet"
            ),
        }
    }
    Ok(transaction)
}

fn create_psbt(transaction: &Transaction) -> Result<Psbt> {
    let mut transaction = transaction.clone();
    transaction.input.iter_mut().for_each(|input| input.witness.clear());
    Ok(Psbt::from_unsigned_tx(transaction)?)
}

fn describe_stake_input(input: &mut bitcoin::psbt::Input, stake: &GenesisStake) {
    let value = bitcoin::Amount::from_sat(stake.amount.0);
    input.witness_utxo = Some(TxOut { value, script_pubkey: stake.lock.create_output_script() });
    input.witness_script = Some(stake.lock.create_witness_script());
}

fn require_new_file(path: &Path) -> Result<()> {
    ensure!(
        !path.exists(),
        "{} exists; sign and send that lock, or choose a new file with --output to lock more coins",
        path.display()
    );
    Ok(())
}

/// Writes each PSBT beside the stake file `path`, with its kind in its name.
fn write_psbts(path: &Path, psbts: &[(&str, Psbt)]) -> Result<Vec<PathBuf>> {
    let write_file = |(kind, psbt): &(&str, Psbt)| {
        let path = path.with_extension(format!("{kind}.psbt"));
        write_psbt(&path, psbt).map(|()| path)
    };
    psbts.iter().map(write_file).collect()
}

impl Staker<'_> {
    /// Writes the stake file and the PSBTs of a new lock.
    pub async fn prepare_lock(
        &self,
        amount: Amount,
        registration_file: &Path,
        options: &LockOptions,
    ) -> Result<()> {
        require_new_file(&options.output)?;
        let file = RegistrationFile::load(registration_file)?;
        let owner_key = self.select_owner_key(&file, registration_file).await?;
        let lock_time = self.check_lock(&file.registration, owner_key, amount, options).await?;
        let fee_rate = self.select_fee_rate().await?;
        let plan = LockPlan::new(file.registration, StakeLock { owner_key, lock_time }, fee_rate)?;
        let total = bitcoin::Amount::from_sat(amount.0.saturating_add(plan.fee.to_sat()));
        let values = [REGISTRATION_VALUE, subtract_fee(total, REGISTRATION_VALUE)?];
        let [registration_script, owner_script] = plan.create_payment_scripts()?;
        let outputs = [
            TxOut { value: values[0], script_pubkey: registration_script },
            TxOut { value: values[1], script_pubkey: owner_script.clone() },
        ];
        let payment = self.wallet.fund_psbt(&outputs, &owner_script, fee_rate).await?;
        self.write_lock(&plan, payment, options).await
    }

    /// Writes the stake file and the PSBTs that move the coins of an ended lock into a new one.
    pub async fn prepare_renewal(&self, stake_file: &Path, options: &LockOptions) -> Result<()> {
        let file = StakeFile::load(stake_file)?;
        let GenesisStake { registration, amount, lock: StakeLock { owner_key, .. }, .. } =
            file.stake.clone();
        self.require_renewable(&file.stake).await?;
        let lock_time = self.check_lock(&registration, owner_key, amount, options).await?;
        let fee_rate = self.select_fee_rate().await?;
        let plan = LockPlan::new(registration, StakeLock { owner_key, lock_time }, fee_rate)?;
        let payment = self.create_spend(&file, plan.create_payment_scripts()?, fee_rate).await?;
        self.write_lock(&plan, payment, options).await
    }

    /// Writes the PSBT of a withdrawal. It can be signed at any time, even before the lock is sent.
    pub async fn prepare_withdrawal(&self, stake_file: &Path, address: Option<&str>) -> Result<()> {
        let file = StakeFile::load(stake_file)?;
        let script = match address {
            Some(address) => self.wallet.get_network().parse_address(address).context("--to")?,
            None => file.stake.lock.owner_key.create_key_hash_script().context("owner_key")?,
        };
        let psbt = self.create_spend(&file, [script], self.select_fee_rate().await?).await?;
        self.print_psbts(
            stake_file,
            &file.stake,
            &write_psbts(stake_file, &[("withdrawal", psbt)])?,
        )
    }

    /// Returns the PSBT that spends the stake of `file`. The last of `scripts` gets the stake less the fee
    /// and [`REGISTRATION_VALUE`] for each other one.
    async fn create_spend(
        &self,
        file: &StakeFile,
        scripts: impl IntoIterator<Item = ScriptBuf>,
        fee_rate: FeeRate,
    ) -> Result<Psbt> {
        let GenesisStake { transaction_hash, output_index, amount, lock, .. } = file.stake;
        let value = bitcoin::Amount::from_sat(amount.0);
        let mut spend =
            lock.create_spend(OutPoint::new(to_node_hash(transaction_hash), output_index), scripts);
        let fee = bitcoin::Amount::from_sat(compute_fee(&spend, fee_rate).0);
        let mut rest = subtract_fee(value, fee)?;
        let (last, others) = spend.output.split_last_mut().context("no output")?;
        for output in others {
            (output.value, rest) = (REGISTRATION_VALUE, subtract_fee(rest, REGISTRATION_VALUE)?);
        }
        last.value = rest;
        let mut psbt = self.wallet.add_key_origins(&create_psbt(&spend)?).await?;
        let parent = file.unsigned_lock.as_ref().or(file.transactions.last());
        let input = &mut psbt.inputs[0];
        input.non_witness_utxo = parent.map(|hex| deserialize_hex(hex)).transpose()?;
        describe_stake_input(input, &file.stake);
        input.bip32_derivation.extend(self.wallet.find_key_origin(lock.owner_key).await?);
        Ok(psbt)
    }

    async fn write_lock(
        &self,
        plan: &LockPlan,
        payment: Psbt,
        options: &LockOptions,
    ) -> Result<()> {
        let (parent, owner_key) = (predict_transaction(&payment)?, plan.lock.owner_key);
        let transaction = plan.create_lock(&parent)?;
        let stake = GenesisStake {
            transaction_hash: convert_hash(transaction.compute_txid()),
            output_index: 0,
            amount: Amount(transaction.output[0].value.to_sat()),
            lock: plan.lock,
            registration: plan.registration.clone(),
        };
        // The fees of a renewal may have taken the amount below a minimum.
        self.check_lock(&stake.registration, owner_key, stake.amount, options).await?;
        let mut lock = create_psbt(&transaction)?;
        for (input, output) in lock.inputs.iter_mut().zip(&parent.output) {
            (input.witness_utxo, input.non_witness_utxo) =
                (Some(output.clone()), Some(parent.clone()));
        }
        let origin = self.wallet.find_key_origin(owner_key).await?;
        lock.inputs[0].final_script_witness = Some(transaction.input[0].witness.clone());
        lock.inputs[1].bip32_derivation.extend(origin.clone());
        lock.outputs[0].bip32_derivation.extend(origin);
        lock.outputs[0].witness_script = Some(plan.lock.create_witness_script());

        let path = &options.output;
        require_new_file(path)?;
        // The stake file comes last, so that a failed command can be repeated.
        let paths = write_psbts(path, &[("payment", payment), ("lock", lock)])?;
        let unsigned_lock = Some(serialize_hex(&transaction));
        let file = StakeFile { stake, transactions: Vec::new(), unsigned_lock };
        write_private_file(path, (serde_json::to_string_pretty(&file)? + "\n").as_bytes())?;
        self.print_psbts(path, &file.stake, &paths)
    }

    /// Prints `paths`, and what their signer should see. `path` is the file of `stake`.
    fn print_psbts(&self, path: &Path, stake: &GenesisStake, paths: &[PathBuf]) -> Result<()> {
        let StakeLock { owner_key: OwnerKey(key), lock_time } = stake.lock;
        let address = self.wallet.format_address(&stake.lock.create_output_script());
        let descriptor = format!("wsh(and_v(v:pk({}),after({lock_time})))", const_hex::encode(key));
        STANDARD_ERROR.write_line(format_args!(
            "Nothing is sent. Keep {path}, sign the PSBT files, and pass them to `pawl stake send --stake-file {path}`.\n\
             Stake       {} units, locked until {}\nAddress     {address}\nDescriptor  {descriptor}",
            stake.amount,
            format_time(lock_time),
            path = path.display(),
        ));
        let lines = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
        let value =
            json!({ "psbt_files": lines, "stake_address": address, "descriptor": descriptor });
        self.pawl.print_result(&value, &lines.join("\n"))
    }

    /// Finalizes the PSBTs at `paths`, which lock or withdraw the stake of `stake_file`, and sends them
    /// unless `is_dry_run`.
    pub async fn send_psbts(
        &self,
        paths: &[PathBuf],
        stake_file: &Path,
        is_before_genesis: bool,
        is_dry_run: bool,
    ) -> Result<Option<SentTransaction>> {
        let mut file = StakeFile::load(stake_file)?;
        let outpoint =
            OutPoint::new(to_node_hash(file.stake.transaction_hash), file.stake.output_index);
        let unsigned_lock: Option<Transaction> =
            file.unsigned_lock.as_deref().map(deserialize_hex).transpose()?;
        let mut transactions = Vec::new();
        for (path, mut psbt) in combine_files(paths)? {
            // A signer may drop the input that is not its own.
            if let Some(lock) = &unsigned_lock
                && psbt.unsigned_tx.compute_txid() == outpoint.txid
            {
                psbt.inputs[0].final_script_witness =
                    lock.input.first().map(|it| it.witness.clone());
            }
            // The stake file decides what the signature must cover, whatever the signer has removed.
            let inputs = psbt.unsigned_tx.input.iter().zip(&mut psbt.inputs);
            for (_, input) in inputs.filter(|(input, _)| input.previous_output == outpoint) {
                describe_stake_input(input, &file.stake);
            }
            let transaction = finalize_psbt(&self.wallet.client, psbt).await;
            transactions.push(transaction.with_context(|| path.display().to_string())?);
        }
        transactions.sort_by_key(|transaction| transaction.compute_txid() == outpoint.txid);
        let sent = match &transactions[..] {
            [withdrawal] if withdrawal.input.iter().any(|it| it.previous_output == outpoint) => {
                if is_dry_run {
                    return Ok(None);
                }
                SentTransaction::Withdrawal(self.send_withdrawal(&file.stake, withdrawal).await?)
            }
            [payment, lock]
                if lock.compute_txid() == outpoint.txid
                    && lock.input[0].previous_output.txid == payment.compute_txid() =>
            {
                if is_dry_run {
                    return Ok(None);
                }
                file.transactions = vec![serialize_hex(payment), serialize_hex(lock)];
                self.resume_lock(&file, stake_file, is_before_genesis).await?;
                SentTransaction::Lock(Box::new(file.stake))
            }
            _ => bail!(
                "expected the payment and the lock of {}, or its withdrawal alone; --stake-file names another stake",
                stake_file.display()
            ),
        };
        Ok(Some(sent))
    }
}
