//! The procedure of docs/recovery.md, while transfers are being submitted.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    time::SystemTime,
};

use pawl_api::{
    ErrorCode, StateSelector, TransactionStatus,
    methods::{GetConflict, GetDeposits},
};
use pawl_certificate::{Address, Amount, DepositProof, Hash};
use pawl_chain::{AccountKey, Genesis, InactiveStatus};
use pawl_node::read_genesis_file;

use crate::network::{Network, PAWL, TERM_LENGTH, create_transfer, wait_until};

/// An account without a genesis balance.
const RECIPIENT_INDEX: u64 = 100;

fn get_address(index: u64) -> Address {
    AccountKey::derive_test_key(index).get_address()
}

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-r").args([source, target]).status().unwrap().success());
}

impl Network {
    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn list_state_directories(&self, index: usize) -> [PathBuf; 2] {
        [
            self.get_data_directory(index),
            self.edit_config(index, |_| {}).signer.unwrap().guard_directory.unwrap(),
        ]
    }

    /// Returns the standard error, as `Err` if the command fails.
    pub fn run_pawl(&self, arguments: &str) -> Result<String, String> {
        let output = Command::new(PAWL)
            .current_dir(&self.directory)
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let text = String::from_utf8(output.stderr).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    fn run_key_command(&self, index: usize, arguments: &str) -> Result<String, String> {
        let signer = self.edit_config(index, |_| {}).signer.unwrap();
        let (keystore, guard) = (signer.keystore_file.unwrap(), signer.guard_directory.unwrap());
        let (keystore, guard) = (keystore.display(), guard.display());
        self.run_pawl(&format!(
            "key {arguments} --keystore-file {keystore} --guard-directory {guard}"
        ))
    }

    /// Runs `pawl deposits` up to the checkpoint that node `index` has.
    async fn credit_deposits(&self, index: usize, arguments: &str) -> Result<String, String> {
        let (url, committee) =
            (&self.manifest.nodes[index].rpc_url, self.manifest.committee_path.display());
        let height = self.get_status(index).await.checkpoint_height;
        self.run_pawl(&format!("deposits --all-addresses --rpc-url {url} --committee {committee} --until-height {height} {arguments}"))
    }

    pub fn sum_credits(&self, database: &str) -> u64 {
        let connection = rusqlite::Connection::open(self.get_path(database)).unwrap();
        let query = "SELECT sum(CAST(amount AS integer)) FROM pawl_credits";
        connection.query_row(query, [], |row| row.get::<_, i64>(0)).unwrap() as u64
    }

    /// Returns the balance and the nonce of test account `account_index`.
    async fn get_account(
        &self,
        index: usize,
        account_index: u64,
        state: StateSelector,
    ) -> (u64, u64) {
        let mut account = None;
        wait_until("the node is current", async || {
            account = self.clients[index].get_account(get_address(account_index), state).await.ok();
            account.is_some()
        })
        .await;
        account.map(|account| (account.balance.0, account.nonce)).unwrap()
    }

    /// Submits transfers of `amount` to node `index` until 50 of them are final and others are not.
    pub async fn run_load(&self, index: usize, amount: u64) {
        let (_, first_nonce) = self.get_account(index, 0, StateSelector::Latest).await;
        let mut nonce = first_nonce;
        wait_until("50 transfers are final", async || {
            let transfer = create_transfer(RECIPIENT_INDEX, amount);
            let transaction = AccountKey::derive_test_key(0).sign_transaction(
                &self.manifest.chain_id,
                nonce,
                transfer,
            );
            // A transfer of an earlier call may be pending with this nonce.
            match self.clients[index].send_transaction(&transaction).await {
                Ok(_) => nonce += 1,
                Err(_) => {
                    nonce = nonce.max(self.get_account(index, 0, StateSelector::Latest).await.1)
                }
            }
            self.get_account(index, 0, StateSelector::Finalized).await.1 >= first_nonce + 50
        })
        .await;
    }

    /// Exports the guards of the stopped `survivors`, and returns the command that all of them run.
    fn create_recover_command(&self, survivors: Range<usize>) -> String {
        let (genesis, time) = (
            self.manifest.genesis_path.display(),
            humantime::format_rfc3339_millis(SystemTime::now()),
        );
        survivors.fold(
            format!("genesis recover --genesis-file {genesis} --time {time}"),
            |command, index| {
                self.run_key_command(index, &format!("export-guard guard-{index}.json")).unwrap();
                format!("{command} --guard guard-{index}.json")
            },
        )
    }

    async fn start_recovered_chain(&mut self, survivors: Range<usize>) -> Genesis {
        let genesis = read_genesis_file(&self.get_path("recovery/genesis.json")).unwrap();
        self.manifest.chain_id = genesis.compute_chain_id();
        self.manifest.committee_path = "recovery/committee.json".into();
        for index in survivors.clone() {
            self.run_key_command(index, "renew-guard recovery/genesis.json").unwrap();
            let error =
                self.run_key_command(index, "renew-guard recovery/genesis.json").unwrap_err();
            assert!(error.contains("already belongs"), "{error}");
            self.edit_config(index, |config| {
                config.genesis_file = self.get_path("recovery/genesis.json");
                config.chain_id = Some(self.manifest.chain_id);
                config.data_directory = self.get_path(&format!("recovered-data-{index}"));
                let addresses =
                    survivors.clone().map(|peer| self.manifest.nodes[peer].peer_address.into());
                config.network.bootstrap_addresses = addresses.collect();
            });
        }
        self.start_nodes(survivors).await;
        genesis
    }

    /// Verifies the proof of a deposit from before the recovery with the new chain's record, and forgeries of it.
    async fn check_recovered_proof(&self, hash: Hash) {
        let committee = self.clients[0].get_committee(1).await.unwrap();
        let proof = self.clients[0].get_deposit_proof(hash).await.unwrap();
        assert_eq!(
            (proof.receipt.transaction_hash, self.verify_offline(&committee, &proof)),
            (hash, Some(0))
        );
        let forgeries: [fn(&mut DepositProof); 6] = [
            |proof| proof.receipt.amount = Amount(2),
            |proof| proof.certificate.checkpoint.height += 1,
            |proof| proof.certificate.signature.0[0] = 1,
            |proof| proof.recovery.as_mut().unwrap().entry_index ^= 1,
            |proof| proof.recovery.as_mut().unwrap().link.genesis_hash = Hash::ZERO,
            |proof| proof.recovery = None,
        ];
        for (index, forge) in forgeries.into_iter().enumerate() {
            let mut forged = proof.clone();
            forge(&mut forged);
            assert_eq!(self.verify_offline(&committee, &forged), Some(1), "forgery {index}");
        }
    }

    /// Returns the recipient's final balance, once every transfer of account 0 is final.
    pub async fn wait_for_balance(&self, index: usize) -> u64 {
        wait_until("every transfer is final", async || {
            self.get_status(index).await.pending_transaction_count == 0
                && self.get_account(index, 0, StateSelector::Finalized).await
                    == self.get_account(index, 0, StateSelector::Latest).await
        })
        .await;
        self.get_account(index, RECIPIENT_INDEX, StateSelector::Finalized).await.0
    }
}

fn list_inactive_statuses(genesis: &Genesis) -> Vec<InactiveStatus> {
    genesis.get_inactive_stakes().iter().map(|stake| stake.status).collect()
}

#[tokio::test]
async fn every_deposit_is_credited_once_after_half_of_the_signers_are_destroyed() {
    let mut network = Network::create(4, 4);
    network.start_nodes(0..4).await;
    network.run_load(0, 1).await;
    network.credit_deposits(0, "--database a.sqlite").await.unwrap();
    let credited_amount = network.sum_credits("a.sqlite");
    let page = network.clients[0]
        .call(GetDeposits { cursor: None, addresses: None, limit: Some(3), wait_ms: None })
        .await
        .unwrap();
    network.run_load(0, 1).await;
    network.kill_nodes(2..4);
    (2..4)
        .flat_map(|index| network.list_state_directories(index))
        .for_each(|path| fs::remove_dir_all(path).unwrap());
    wait_until("the survivors have the same certificates", async || {
        network.get_status(0).await.checkpoint_height
            == network.get_status(1).await.checkpoint_height
    })
    .await;
    network.kill_nodes(0..2);

    let command = network.create_recover_command(0..2);
    for (index, output_directory) in [(0, "recovery"), (1, "comparison")] {
        let data_directory = network.get_data_directory(index);
        let arguments = format!(
            "{command} --data-directory {} --output-directory {output_directory}",
            data_directory.display()
        );
        let report = network.run_pawl(&arguments).unwrap();
        assert!(report.contains("of 300 seats") && report.contains("RESTS ON TRUST"), "{report}");
        let share =
            "has 50.0% of the active stake, after 25.0% on the halted chain, and 150 of 300 seats";
        assert!(
            report.matches(share).count() == 2 && report.contains("less than 16.7%"),
            "{report}"
        );
    }
    for name in ["genesis.json", "committee.json", "history.jsonl"] {
        let [first, second] =
            ["recovery", "comparison"].map(|it| fs::read(network.get_path(it).join(name)).unwrap());
        assert!(first == second, "{name} differs between the survivors");
    }
    let suspended = read_genesis_file(&network.get_path("recovery/genesis.json")).unwrap();
    let unlock = format!(
        "{command} --data-directory {} --output-directory unlocked --unlock",
        network.get_data_directory(0).display()
    );
    let error = network.run_pawl(&format!("{unlock} {}", pawl_certificate::PublicKey::ZERO));
    assert!(error.as_ref().is_err_and(|it| it.contains("has no stake")), "{error:?}");
    let untrusted_key = suspended.get_inactive_stakes()[0].public_key;
    network.run_pawl(&format!("{unlock} {untrusted_key}")).unwrap();
    assert_eq!(
        list_inactive_statuses(
            &read_genesis_file(&network.get_path("unlocked/genesis.json")).unwrap()
        ),
        [InactiveStatus::Unlocked, InactiveStatus::Suspended]
    );
    let previous_chain_id = network.manifest.chain_id;
    let genesis = network.start_recovered_chain(0..2).await;
    assert_eq!(
        (genesis.stakes.len(), list_inactive_statuses(&genesis)),
        (2, vec![InactiveStatus::Suspended; 2])
    );

    let (_, nonce) = network.get_account(0, 0, StateSelector::Finalized).await;
    assert!(nonce > credited_amount);
    assert_eq!(network.get_account(0, RECIPIENT_INDEX, StateSelector::Finalized).await.0, nonce);
    let transfer = create_transfer(RECIPIENT_INDEX, 1);
    let replayed = AccountKey::derive_test_key(0).sign_transaction(
        &previous_chain_id,
        nonce,
        transfer.clone(),
    );
    let error = network.clients[0].send_transaction(&replayed).await.unwrap_err();
    assert!(error.has_code(ErrorCode::InvalidTransaction), "{error}");
    let error = network.clients[0].get_transaction(replayed.get_hash()).await.unwrap_err();
    assert!(error.to_string().contains("it had no effect"), "{error}");
    for old_nonce in [0, nonce - 1] {
        let key = AccountKey::derive_test_key(0);
        let kept = key.sign_transaction(&previous_chain_id, old_nonce, transfer.clone());
        network.clients[1].send_transaction(&kept).await.unwrap();
        let info = network.clients[1].get_transaction(kept.get_hash()).await.unwrap();
        assert_eq!(
            (info.status, info.halted_chain_id),
            (TransactionStatus::Final, Some(previous_chain_id))
        );
        network.check_recovered_proof(kept.get_hash()).await;
    }
    let hash = network.send_action(0, nonce, transfer).await;
    network.wait_for_transaction(0, hash, TransactionStatus::Final).await;
    network.wait_for_height(0..2, 2 * TERM_LENGTH).await;

    for database in ["a.sqlite", "new.sqlite"] {
        let error =
            network.credit_deposits(0, &format!("--database {database}")).await.unwrap_err();
        assert!(error.contains("add --recovery-history"), "{error}");
        for _ in 0..2 {
            let arguments =
                format!("--database {database} --recovery-history recovery/history.jsonl");
            network.credit_deposits(0, &arguments).await.unwrap();
            assert_eq!(network.sum_credits(database), nonce + 1);
        }
    }
    let (mut cursor, mut deposit_count) = (Some(page.next_cursor), page.deposits.len() as u64);
    while let page = network.clients[0]
        .call(GetDeposits { cursor, addresses: None, limit: Some(7), wait_ms: None })
        .await
        .unwrap()
        && !page.deposits.is_empty()
    {
        (cursor, deposit_count) =
            (Some(page.next_cursor), deposit_count + page.deposits.len() as u64);
    }
    assert_eq!(deposit_count, nonce + 1);
}

/// Signers 0 and 1 certify one branch with signer 2, are restored from backups, and certify another with 3.
#[tokio::test]
async fn recovery_from_a_conflict_forfeits_double_signers_and_lists_lost_credits() {
    const LOST_AMOUNT: u64 = 1000;
    let mut network = Network::create(4, 4);
    network.start_nodes(0..4).await;
    let hash = network.send_action(0, 0, create_transfer(RECIPIENT_INDEX, 1)).await;
    network.wait_for_transaction(3, hash, TransactionStatus::Final).await;
    network.kill_nodes(0..4);
    let directories =
        Vec::from_iter((0..2).flat_map(|index| network.list_state_directories(index)));
    directories.iter().for_each(|path| copy_directory(path, &path.with_extension("backup")));
    for (index, amount, database) in [(2, 1, "a.sqlite"), (3, LOST_AMOUNT, "b.sqlite")] {
        network.kill_nodes(0..4);
        for path in &directories {
            fs::remove_dir_all(path).unwrap();
            copy_directory(&path.with_extension("backup"), path);
        }
        network.start_nodes([0, 1, index]).await;
        network.run_load(index, amount).await;
        network.credit_deposits(index, &format!("--database {database}")).await.unwrap();
    }
    network.start_nodes([2]).await;
    wait_until("node 2 has two certificates of one height", async || {
        let Some(evidence) = network.clients[2].call(GetConflict {}).await.unwrap() else {
            return false;
        };
        fs::write(network.get_path("conflict.json"), serde_json::to_vec(&evidence).unwrap())
            .unwrap();
        evidence.own.checkpoint.height == evidence.other.checkpoint.height
    })
    .await;
    let error = network.credit_deposits(2, "--database a.sqlite").await.unwrap_err();
    assert!(error.contains("pawl_conflicts has a row"), "{error}");
    network.kill_nodes(0..4);

    let data_directory = network.get_data_directory(2);
    let command = format!(
        "{} --conflict conflict.json --data-directory {}",
        network.create_recover_command(2..4),
        data_directory.display()
    );
    let error = network.run_pawl(&command).unwrap_err();
    let (_, option) = error.trim().split_once("abandon the checkpoint with ").expect(&error);
    let report = network.run_pawl(&format!("{command} {option}")).unwrap();
    assert!(report.contains("ABANDONED") && report.contains("another history exists"), "{report}");
    let genesis = network.start_recovered_chain(2..4).await;
    assert_eq!(list_inactive_statuses(&genesis), [InactiveStatus::Forfeited; 2]);
    network.run_load(2, 1).await;
    let balance = network.wait_for_balance(2).await;

    let arguments = "--recovery-history recovery/history.jsonl --database";
    network.credit_deposits(2, &format!("{arguments} a.sqlite")).await.unwrap();
    assert_eq!(network.sum_credits("a.sqlite"), balance);
    let lost_count = network.sum_credits("b.sqlite") / LOST_AMOUNT;
    let error = network.credit_deposits(2, &format!("{arguments} b.sqlite")).await.unwrap_err();
    assert!(
        lost_count >= 50 && error.matches("lost credit:").count() as u64 == lost_count,
        "{error}"
    );
    network
        .credit_deposits(2, &format!("{arguments} b.sqlite --accept-lost-credits {lost_count}"))
        .await
        .unwrap();
    assert_eq!(network.sum_credits("b.sqlite"), balance + lost_count * LOST_AMOUNT);
}
