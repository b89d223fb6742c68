//! The statement for random wallet histories, against the totals that their generator has kept.

use std::collections::{BTreeMap, HashMap};

use pawl_bitcoin_types::Network;
use pawl_certificate::{Amount, BlockId, Hash, hash_value};
use pawl_deposits::{
    Category, Category::*, Cause, OutputId, RawOutputs, Statement, WalletHistory, WalletOutput,
    WalletTransaction,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::*;

test_on_each_database!(
    statement_explains_every_period_and_names_each_fault,
    each_fault_is_in_one_of_consecutive_periods
);

const CHECKPOINT_COUNT: u64 = 70;
/// The first byte of each kind of address.
const DEPOSIT: u8 = 0;
const HOT: u8 = 1;
const COLD: u8 = 2;
const STRANGER: u8 = 9;

#[derive(Default)]
struct Traffic {
    /// By block height.
    receipts: BTreeMap<u64, Vec<Receipt>>,
    transactions: BTreeMap<Hash, WalletTransaction>,
    /// The block height, category and amount of each entry of the expected statement.
    entries: Vec<(u64, Category, i128)>,
}

impl Traffic {
    fn add_transaction(&mut self, generator: &mut ChaCha8Rng, height: u64) {
        let (hash, amount) = (
            hash_value("transaction", &generator.random::<u64>()),
            generator.random_range(1..1 << 50),
        );
        // The recipient, whether the wallet receives it, whether it pays it, and the categories with their signs.
        let (byte, is_received, is_sent, categories): (_, _, _, &[(Category, i128)]) =
            match generator.random_range(0..8) {
                0 | 1 => (DEPOSIT, true, false, &[(Credits, 1)]),
                2 => (HOT, true, false, &[(OtherIncome, 1)]),
                3 => (HOT, true, true, &[]),
                4 => (DEPOSIT, true, true, &[(Credits, 1), (CreditsPaidByWallet, -1)]),
                5 => (COLD, false, true, &[(TransfersToOtherWallets, -1)]),
                6 => (COLD, false, false, &[]),
                _ => (STRANGER, false, true, &[(Withdrawals, -1)]),
            };
        let is_coinbase = is_received && !is_sent && generator.random_bool(0.3);
        let receipt_height = height + if is_coinbase { 100 } else { 0 };
        let (recipient, block) =
            (Address([byte; 32]), Some(BlockId { height, hash: Hash::ZERO }.into()));
        let receipt = Receipt {
            transaction_hash: hash,
            recipient,
            amount: Amount(amount as u64),
            output_index: Some(1),
            block,
            ..create_receipt(0)
        };
        self.receipts.entry(receipt_height).or_default().push(receipt);
        self.entries.extend(
            categories.iter().map(|(category, sign)| (receipt_height, *category, sign * amount)),
        );
        if is_coinbase {
            self.entries.extend([
                (height, ImmatureCoinbase, amount),
                (receipt_height, ImmatureCoinbase, -amount),
            ]);
        }
        let fee = is_sent.then(|| generator.random_range(0..1000));
        self.entries.extend(fee.map(|fee| (height, Fees, -fee)));
        let output = WalletOutput {
            id: OutputId::Index(1),
            address: None,
            recipient: Some(recipient),
            amount,
        };
        let [received, sent] =
            [is_received, is_sent].map(|it| Vec::from_iter(it.then(|| output.clone())));
        if is_received || is_sent {
            self.transactions.insert(
                hash,
                WalletTransaction { block_height: height, is_coinbase, fee, received, sent },
            );
        }
    }

    fn sum_entries(&self, is_selected: impl Fn(u64, Category) -> bool) -> i128 {
        self.entries
            .iter()
            .filter(|(height, category, _)| is_selected(*height, *category))
            .map(|it| it.2)
            .sum()
    }

    fn create_history(&self, last_height: u64) -> WalletHistory {
        let (transactions, later): (HashMap<_, _>, _) = self
            .transactions
            .clone()
            .into_iter()
            .partition(|(_, it)| it.block_height <= last_height);
        let balance = self.sum_entries(|height, _| height <= last_height);
        WalletHistory { transactions, later_hashes: later.into_keys().collect(), balance }
    }
}

fn list_causes(statement: &Statement) -> Vec<(Cause, Option<Hash>, i128)> {
    statement.unexplained.iter().map(|it| (it.cause, it.transaction_hash, it.amount)).collect()
}

fn statement_explains_every_period_and_names_each_fault(database: TestDatabase) {
    let seed =
        std::env::var("PAWL_SEED").map_or(database.is_postgres().into(), |it| it.parse().unwrap());
    let (mut generator, mut traffic) = (ChaCha8Rng::seed_from_u64(seed), Traffic::default());
    let last_height = 2 * CHECKPOINT_COUNT;
    (0..4 * last_height).for_each(|index| traffic.add_transaction(&mut generator, 1 + index / 4));
    let mut chain = TestChain::new("reconciliation", SKEWED_STAKES, 100);
    for height in 1..=CHECKPOINT_COUNT {
        chain.append_checkpoint(
            traffic
                .receipts
                .range(2 * height - 1..=2 * height)
                .flat_map(|it| it.1.clone())
                .collect(),
        );
    }
    let setup = Setup::new(chain);
    setup.node.set_network("litecoin-regtest");
    setup.watch_recipients(&[DEPOSIT]);
    setup.list_own_addresses(&[HOT, COLD]);
    setup.run_until(&database, CHECKPOINT_COUNT).unwrap();
    let mut operator = open_operator(&database);
    assert_error(operator.select_blocks(None, Some(last_height + 1)), "only reached block 140");
    let all_blocks = operator.select_blocks(None, None).unwrap();
    assert_eq!(all_blocks.heights, 1..=last_height);

    for _ in 0..50 {
        let first = generator.random_range(1..=last_height);
        let last = generator.random_range(first..=last_height);
        let blocks = operator.select_blocks(Some(first), Some(last)).unwrap();
        let statement = operator
            .reconcile_wallet(
                Network::LitecoinRegtest,
                &blocks,
                &traffic.create_history(last),
                |_| Ok(RawOutputs::new()),
            )
            .unwrap();
        assert_eq!(statement.unexplained, []);
        let paid_total = statement.totals[&CreditsPaidByWallet];
        assert_eq!(statement.own_payments.len() as u64, paid_total.count);
        for payment in &statement.own_payments {
            let transaction = &traffic.transactions[&payment.transaction_hash];
            assert_eq!((payment.output_index, payment.amount), (1, transaction.sent[0].amount));
            assert!(statement.to_string().contains(&format!("{}:1", payment.transaction_hash)));
        }
        assert_eq!(statement.opening_balance, traffic.sum_entries(|height, _| height < first));
        for (category, total) in &statement.totals {
            let expected = traffic
                .sum_entries(|height, it| (first..=last).contains(&height) && it == *category);
            assert_eq!(total.amount, expected, "{category:?} from {first} to {last}");
        }
    }

    // The faults of the first two deposits cancel in the sum.
    let mut history = traffic.create_history(last_height);
    let is_deposit = |it: &WalletTransaction| {
        it.fee.is_none()
            && !it.is_coinbase
            && it.received[0].recipient == Some(Address([DEPOSIT; 32]))
    };
    let deposits = traffic.transactions.iter().filter(|(_, it)| is_deposit(it));
    let deposits = Vec::from_iter(deposits.map(|(hash, it)| (*hash, it.received[0].amount)));
    let [absent, changed, missing] = [0, 1, 2].map(|index| deposits[index]);
    let mut unregistered = history.transactions.remove(&absent.0).unwrap();
    unregistered.received[0].recipient = Some(Address([STRANGER; 32]));
    history.transactions.insert(Hash::ZERO, unregistered);
    history.balance -= 5;
    database.execute_sql(&format!(
        "UPDATE pawl_credits SET amount = '{}' WHERE transaction_hash = '{}';
         DELETE FROM pawl_credits WHERE transaction_hash = '{}'",
        changed.1 + 3,
        changed.0,
        missing.0
    ));
    let statement =
        operator
            .reconcile_wallet(Network::LitecoinRegtest, &all_blocks, &history, |_| {
                Ok(RawOutputs::new())
            })
            .unwrap();
    let expected = [
        (Cause::UnregisteredAddress, Some(Hash::ZERO), absent.1),
        (Cause::MissingRow, Some(missing.0), missing.1),
        (Cause::AbsentFromWallet, Some(absent.0), -absent.1),
        (Cause::DifferentRow, Some(changed.0), -3),
        (Cause::WalletBalance, None, -5),
    ];
    assert_eq!(list_causes(&statement), expected);
    register(&database, 8, Role::Deposit, RegistrationStart::Earliest).unwrap();
    assert_error(
        operator.reconcile_wallet(Network::LitecoinRegtest, &all_blocks, &history, |_| {
            Ok(RawOutputs::new())
        }),
        "unscanned",
    );
}

/// The database covers the blocks 5 to 140, and the periods are 5 to 50 and 51 to 140.
fn each_fault_is_in_one_of_consecutive_periods(database: TestDatabase) {
    let mut chain = TestChain::new("faults", SKEWED_STAKES, 2);
    (0..CHECKPOINT_COUNT).for_each(|_| chain.append_checkpoint(Vec::new()));
    let setup = Setup::new(chain);
    setup.node.set_network("litecoin-regtest");
    setup.watch_recipients(&[DEPOSIT]);
    let config = setup.create_config(&database, CHECKPOINT_COUNT);
    let initial_cursor = pawl_client::StreamCursor::from_committee(&setup.chain.committees[1]);
    run_with(ServiceConfig { start_height: Some(3), initial_cursor, ..config }, |_| {}).unwrap();
    let (recipient, mut history) = (Address([DEPOSIT; 32]), WalletHistory::default());
    let output = WalletOutput {
        id: OutputId::Index(0),
        address: None,
        recipient: Some(recipient),
        amount: 7,
    };
    // Coinbase outputs before and in the covered blocks, an old deposit, a payment with change, and one to a bare key.
    for (byte, block_height, is_coinbase, fee) in [
        (1, 4, true, None),
        (2, 20, true, None),
        (3, 2, false, None),
        (4, 60, false, Some(0)),
        (5, 60, false, None),
    ] {
        let received = Vec::from_iter(fee.is_none().then(|| output.clone()));
        let transaction =
            WalletTransaction { block_height, is_coinbase, fee, received, sent: Vec::new() };
        history.transactions.insert(Hash([byte; 32]), transaction);
    }
    let outputs = [(2, recipient), (4, recipient), (5, Address([STRANGER; 32]))]
        .map(|(byte, it)| ((Hash([byte; 32]), 0), (it, 7)));
    // Only the second of these rows has an output in the covered blocks.
    let clause = if database.is_postgres() { "OVERRIDING SYSTEM VALUE" } else { "" };
    for (id, (byte, index, height)) in
        (1..).zip([(3, 0, 30), (4, 0, 60), (4, 7, 60), (6, 0, 1), (7, 0, 141), (8, 0, 50)])
    {
        database.execute_sql(&format!(
            "INSERT INTO pawl_credits (id, transaction_hash, output_index, block_height, checkpoint_height, receipt_index,
                 sender, recipient, amount, memo) {clause}
             VALUES ({id}, '{}', {index}, {height}, 9, 0, '', '{recipient}', '7', {})",
            Hash([byte; 32]),
            if database.is_postgres() { "''" } else { "x''" }
        ));
    }
    let mut operator = open_operator(&database);
    let mut list_faults = |first_height, last_height| {
        let mut history = history.clone();
        history.later_hashes = history
            .transactions
            .extract_if(|_, it| it.block_height > last_height)
            .map(|it| it.0)
            .collect();
        history.balance =
            history.transactions.values().map(WalletTransaction::compute_net_amount).sum();
        let blocks = operator.select_blocks(first_height, Some(last_height)).unwrap();
        let fetch_outputs = |hashes: Vec<Hash>| {
            Ok(outputs.into_iter().filter(|((hash, _), _)| hashes.contains(hash)).collect())
        };
        let statement = operator
            .reconcile_wallet(Network::LitecoinRegtest, &blocks, &history, fetch_outputs)
            .unwrap();
        let faults =
            statement.unexplained.iter().map(|it| (it.cause, it.transaction_hash.unwrap().0[0]));
        (
            Vec::from_iter(faults),
            statement.totals[&CreditsPaidByWallet].amount,
            statement.totals[&IncomeWithoutReceipt].amount,
        )
    };
    let [coinbase, old] = [(Cause::MissingRow, 2), (Cause::DifferentRow, 3)];
    let [no_output, low, high, absent] = [4, 6, 7, 8].map(|byte| (Cause::AbsentFromWallet, byte));
    assert_eq!(list_faults(None, 50), (vec![low, high, absent, old], 0, 0));
    assert_eq!(list_faults(Some(51), 140), (vec![coinbase, no_output, low, high, old], -7, 7));
    assert_eq!(list_faults(None, 140), (vec![coinbase, no_output, low, high, absent, old], -7, 7));
}

#[test]
fn first_block_follows_the_start_height_and_is_unknown_after_a_migration() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_sqlite());
    setup.node.set_network("litecoin-regtest");
    run_with(ServiceConfig { start_height: Some(5), ..setup.create_config(&database, 6) }, |_| {})
        .unwrap();
    assert_eq!(open_operator(&database).select_blocks(None, None).unwrap().heights, 9..=12);

    let database = TestDatabase::create_sqlite();
    crate::migration::restore_fixture(&database, "2");
    setup.run_until(&database, 7).unwrap();
    let query = "SELECT DISTINCT CAST(block_hash IS NULL AS text) FROM pawl_credits WHERE id < 100";
    assert_eq!(database.query_rows(query), [["1"]]);
    assert_error(open_operator(&database).select_blocks(None, None), "--from-height");
    setup.run_rescan(&database, 7).unwrap();
    assert_eq!(open_operator(&database).select_blocks(None, None).unwrap().heights, 1..=14);
}

/// The wallet pays 1,000 and a fee of 10, and the recipient adds an input of 2,000.
#[test]
fn inputs_of_another_party_are_no_negative_fee() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.node.set_network("litecoin-regtest");
    setup.watch_recipients(&[u8::MAX]);
    setup.run_until(&database, 1).unwrap();
    let recipient = Some(Address([STRANGER; 32]));
    let sent =
        vec![WalletOutput { id: OutputId::Index(0), address: None, recipient, amount: 3000 }];
    let transaction =
        WalletTransaction { block_height: 1, fee: Some(-1990), sent, ..Default::default() };
    let transactions = [(Hash::ZERO, transaction)].into();
    let history = WalletHistory { transactions, balance: -1010, ..Default::default() };
    let mut operator = open_operator(&database);
    let blocks = operator.select_blocks(None, None).unwrap();
    let statement = operator
        .reconcile_wallet(Network::LitecoinRegtest, &blocks, &history, |_| Ok(RawOutputs::new()))
        .unwrap();
    assert_eq!([Withdrawals, Fees].map(|it| statement.totals[&it].amount), [-1010, 0]);
    assert_eq!(statement.unexplained, []);
}
