//! Compares the rows with a wallet's history, output by output. It reads one snapshot, and writes nothing.
//!
//! Each output that a wallet has received or paid, and each credit, enters exactly one explanation. So two
//! errors of opposite sign do not cancel.

use std::{collections::HashMap, ops::RangeInclusive};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin_types::{COINBASE_MATURITY, Network};
use pawl_certificate::{Address, BlockId, Hash};

use crate::{
    Category, Cause, Discrepancy, Operator, OutputId, Role, Statement, TransferKey, WalletHistory,
    WalletOutput, WalletTransaction,
    database::{CREDITS_TABLE, TRANSFER_TABLES},
    network_check::BUILT_IN_NETWORK_NAME,
    registry::{load_entries, load_texts},
    state::State,
    store::{CHUNK_ROW_COUNT, Store, parse_address, parse_key},
};

/// The blocks of a reconciliation.
#[derive(Clone, Debug)]
pub struct ReconciledBlocks {
    pub heights: RangeInclusive<u64>,
    /// The newest block that the service has passed. The wallet's node must have it.
    pub certified_block: BlockId,
}

struct Row {
    key: TransferKey,
    recipient: Address,
    amount: i128,
    block_height: Option<u64>,
    /// False for an internal transfer and for an invalid credit.
    is_credit: bool,
}

/// Calls `visit` with each page of the rows of both tables, except the credits that a recovery has lost.
fn visit_rows(
    store: &mut Store,
    state: &State,
    mut visit: impl FnMut(&mut Store, Vec<Row>) -> Result<()>,
) -> Result<()> {
    for table in TRANSFER_TABLES {
        let mut last_id = 0;
        while let page @ [_, ..] = &store.scan_rows(&format!(
            "SELECT CAST(id AS text) AS id_text, transaction_hash, CAST(output_index AS text), recipient,
                 CAST(amount AS text), coalesce(CAST(block_height AS text), '')
             FROM {table} WHERE id > {last_id} ORDER BY id LIMIT {CHUNK_ROW_COUNT}"
        ))?[..]
        {
            let (is_credit, mut rows) = (table == CREDITS_TABLE, Vec::new());
            for row in page {
                last_id = row[0].parse()?;
                if !is_credit || !state.lost_credit_ids.contains(&last_id) {
                    let (key, recipient) = (parse_key(&row[1], &row[2])?, parse_address(&row[3])?);
                    let (amount, block_height) = (row[4].parse()?, row[5].parse().ok());
                    rows.push(Row { key, recipient, amount, block_height, is_credit });
                }
            }
            let credits = rows.iter().filter(|row| row.is_credit);
            let entries = load_entries(store, state, credits.map(|row| row.recipient))?;
            for row in &mut rows {
                row.is_credit &= entries.get(&row.recipient).is_none_or(|it| it.role == Role::Deposit);
            }
            visit(store, rows)?;
        }
    }
    Ok(())
}

/// An output that the wallets have received, paid, or both.
struct Movement<'a> {
    transaction: &'a WalletTransaction,
    output: &'a WalletOutput,
    is_received: bool,
    is_sent: bool,
    row: Option<Row>,
}

type Movements<'a> = HashMap<(Hash, OutputId), Movement<'a>>;

/// Returns the movements of `history`, and its payments out of MWEB that no wallet has received.
fn list_movements(history: &WalletHistory) -> (Movements<'_>, Vec<Movement<'_>>) {
    let (mut movements, mut peg_outs) = (Movements::new(), HashMap::<_, Vec<_>>::new());
    for (hash, transaction) in &history.transactions {
        let create_movement = |output| Movement {
            transaction,
            output,
            is_received: false,
            is_sent: false,
            row: None,
        };
        for output in &transaction.received {
            movements.entry((*hash, output.id)).or_insert(create_movement(output)).is_received =
                true;
        }
        for output in &transaction.sent {
            match output.id {
                OutputId::PegOut => peg_outs
                    .entry((transaction.block_height, output.recipient, output.amount))
                    .or_default()
                    .push(Movement { is_sent: true, ..create_movement(output) }),
                id => {
                    movements.entry((*hash, id)).or_insert(create_movement(output)).is_sent = true
                }
            }
        }
    }
    // Only its block, recipient and amount link a payment out of MWEB to its output.
    for movement in movements.values_mut().filter(|it| !it.is_sent) {
        let key =
            (movement.transaction.block_height, movement.output.recipient, movement.output.amount);
        movement.is_sent = peg_outs.get_mut(&key).and_then(Vec::pop).is_some();
    }
    (movements, peg_outs.into_values().flatten().collect())
}

/// Adds a row of an output that no wallet lists. Returns whether it is a credit that the wallets lack.
fn add_unlisted_row(statement: &mut Statement, history: &WalletHistory, row: &Row) -> bool {
    let transaction = history.transactions.get(&row.key.0);
    let heights = statement.first_block_height..=statement.last_block_height;
    let height = transaction.map(|it| it.block_height).or(row.block_height);
    if !row.is_credit || height.is_some_and(|it| !heights.contains(&it)) {
        return false;
    }
    statement.add_amount(Category::Credits, row.amount);
    // A wallet lists every output of its own transaction, except change.
    let is_change = transaction.is_some_and(|it| it.fee.is_some());
    if is_change {
        statement.add_amount(Category::CreditsPaidByWallet, -row.amount);
    }
    !is_change
}

/// `role` is that of the recipient if the movement has no row.
fn add_movement(
    statement: &mut Statement,
    hash: Option<Hash>,
    movement: &Movement,
    role: Option<Role>,
) {
    let Movement { transaction, output, is_received, is_sent, ref row } = *movement;
    let (first_height, last_height) = (statement.first_block_height, statement.last_block_height);
    let (amount, height) = (output.amount, transaction.block_height);
    let receipt_height = height + if transaction.is_coinbase { COINBASE_MATURITY } else { 0 };
    if receipt_height > last_height {
        if height >= first_height {
            statement.add_amount(Category::ImmatureCoinbase, amount);
        }
        return;
    }
    if height < first_height {
        // The opening balance has it. A coinbase up to the anchor never gets a receipt.
        if receipt_height < first_height || row.is_none() {
            return;
        }
        statement.add_amount(Category::ImmatureCoinbase, -amount);
    }
    let add_discrepancy = |statement: &mut Statement, cause, amount| {
        let output_index = if let OutputId::Index(index) = output.id { Some(index) } else { None };
        let address = output.address.clone();
        statement.add_discrepancy(Discrepancy {
            cause,
            transaction_hash: hash,
            output_index,
            address,
            amount,
        });
    };
    if let Some(row) = row.as_ref().filter(|row| row.is_credit) {
        statement.add_amount(Category::Credits, row.amount);
        if is_sent {
            statement.add_amount(Category::CreditsPaidByWallet, -amount);
        }
        if !is_received {
            add_discrepancy(statement, Cause::AbsentFromWallet, -row.amount);
        } else if (row.amount, Some(row.recipient)) != (amount, output.recipient)
            || row.block_height.is_some_and(|it| it != height)
        {
            add_discrepancy(statement, Cause::DifferentRow, amount - row.amount);
        }
        return;
    }
    match (is_received, is_sent, role) {
        (true, true, Some(Role::Deposit)) => {
            statement.add_amount(Category::CreditsPaidByWallet, -amount);
            add_discrepancy(statement, Cause::MissingRow, amount);
        }
        (true, true, _) => {}
        (true, false, _) if row.is_some() => statement.add_amount(Category::OtherIncome, amount),
        (true, false, _) if output.recipient.is_none() || amount == 0 => {
            statement.add_amount(Category::IncomeWithoutReceipt, amount)
        }
        (true, false, Some(Role::Deposit | Role::Own)) => {
            add_discrepancy(statement, Cause::MissingRow, amount)
        }
        (true, false, _) => add_discrepancy(statement, Cause::UnregisteredAddress, amount),
        (false, _, _) if row.is_some() || role == Some(Role::Own) => {
            statement.add_amount(Category::TransfersToOtherWallets, -amount)
        }
        (false, _, _) => statement.add_amount(Category::Withdrawals, -amount),
    }
}

impl Operator {
    /// Returns the blocks from `first_height` to `last_height`, by default all that the database covers.
    pub fn select_blocks(
        &mut self,
        first_height: Option<u64>,
        last_height: Option<u64>,
    ) -> Result<ReconciledBlocks> {
        let state = self.store.run_transaction(false, Store::load_state)?;
        ensure!(
            state.network_name.as_deref() != Some(BUILT_IN_NETWORK_NAME),
            "the database is of the built-in chain, and `reconcile` reads the wallet of a Bitcoin-family node"
        );
        let certified_block = (state.block_range.last_block)
            .context("the service has yet to pass a checkpoint with this release")?;
        let last_height = last_height.unwrap_or(certified_block.height);
        ensure!(
            last_height <= certified_block.height,
            "--height is {last_height}, but the service has only reached block {}",
            certified_block.height
        );
        let first_height = first_height.or(state.get_first_block_height()).context(
            "the database does not have the height of its first block; give it as --from-height, \
             or start the service once with --rescan",
        )?;
        ensure!(
            (1..=last_height + 1).contains(&first_height),
            "the first block is {first_height}, expected 1 to {last_height}, the last one"
        );
        Ok(ReconciledBlocks { heights: first_height..=last_height, certified_block })
    }

    /// Explains how the balance of `history` has changed in `blocks`.
    pub fn reconcile_wallet(
        &mut self,
        network: Network,
        blocks: &ReconciledBlocks,
        history: &WalletHistory,
    ) -> Result<Statement> {
        let heights = [*blocks.heights.start(), *blocks.heights.end()];
        let mut statement = Statement::new(&network.get_profile().unit, heights, history.balance);
        let (mut movements, peg_outs) = list_movements(history);
        let entries = self.store.run_transaction(false, |store| {
            store.call_database(|database| database.disable_idle_timeout())?;
            let state = store.load_state()?;
            state.require_scanned()?;
            visit_rows(store, &state, |store, rows| {
                let mut absent_rows = Vec::new();
                for row in rows {
                    match movements.get_mut(&(row.key.0, OutputId::Index(row.key.1))) {
                        Some(movement) => movement.row = Some(row),
                        None if history.later_hashes.contains(&row.key.0) => {}
                        None => absent_rows
                            .extend(add_unlisted_row(&mut statement, history, &row).then_some(row)),
                    }
                }
                let texts = load_texts(store, absent_rows.iter().map(|row| row.recipient))?;
                for Row { key, recipient, amount, .. } in absent_rows {
                    statement.add_discrepancy(Discrepancy {
                        cause: Cause::AbsentFromWallet,
                        transaction_hash: Some(key.0),
                        output_index: Some(key.1),
                        address: Some(
                            texts.get(&recipient).cloned().unwrap_or(recipient.to_string()),
                        ),
                        amount: -amount,
                    });
                }
                Ok(())
            })?;
            let unmatched = movements.values().chain(&peg_outs).filter(|it| it.row.is_none());
            load_entries(store, &state, unmatched.filter_map(|it| it.output.recipient))
        })?;
        let movements = movements.iter().map(|((hash, _), movement)| (Some(*hash), movement));
        for (hash, movement) in movements.chain(peg_outs.iter().map(|it| (None, it))) {
            let recipient = movement.output.recipient.filter(|_| movement.row.is_none());
            add_movement(
                &mut statement,
                hash,
                movement,
                recipient.and_then(|it| Some(entries.get(&it)?.role)),
            );
        }
        let mut residual = history.balance;
        for transaction in history.transactions.values() {
            residual -= transaction.compute_net_amount();
            if transaction.block_height < heights[0] {
                statement.opening_balance += transaction.compute_net_amount();
            } else if let Some(fee) = transaction.fee {
                statement.add_amount(Category::Fees, -fee);
            }
        }
        if residual != 0 {
            let (cause, amount) = (Cause::WalletBalance, residual);
            statement.add_discrepancy(Discrepancy {
                cause,
                transaction_hash: None,
                output_index: None,
                address: None,
                amount,
            });
        }
        statement.unexplained.sort_unstable();
        let sum =
            statement.opening_balance + statement.totals.values().map(|it| it.amount).sum::<i128>();
        ensure!(
            sum == history.balance,
            "the statement adds up to {sum}, expected {}",
            history.balance
        );
        Ok(statement)
    }
}
