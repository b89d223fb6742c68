//! Compares the rows with a wallet's history, output by output. It reads one snapshot, and writes nothing.
//!
//! Each output that a wallet has received or paid, and each credit, enters exactly one explanation. So two
//! errors of opposite sign do not cancel.

use std::{
    collections::{BTreeSet, HashMap},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin_types::{COINBASE_MATURITY, Network};
use pawl_certificate::{Address, BlockId, Hash};

use crate::{
    Category, Cause, Discrepancy, Operator, OutputId, RawOutputs, Role, Statement, TransferKey,
    WalletHistory, WalletOutput, WalletTransaction,
    block_range::BlockRange,
    commands::read_report_state,
    credit_reviews::find_invalid_credits,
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
    id: i64,
    key: TransferKey,
    recipient: Address,
    amount: i128,
    block_height: Option<u64>,
    /// False for an internal transfer and for an invalid credit.
    is_credit: bool,
}

/// Calls `visit` with each row of both tables, except the credits that a recovery has lost.
fn visit_rows(store: &mut Store, state: &State, mut visit: impl FnMut(Row)) -> Result<()> {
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
                    rows.push(Row { id: last_id, key, recipient, amount, block_height, is_credit });
                }
            }
            let credits = rows.iter().filter(|row| row.is_credit);
            let invalid_ids = find_invalid_credits(store, state, credits.map(|row| (row.id, row.key, row.recipient)))?;
            for row in &mut rows {
                row.is_credit &= !invalid_ids.contains(&row.id);
            }
            rows.into_iter().for_each(&mut visit);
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
    has_receipt: bool,
    row: Option<Row>,
}

type Movements<'a> = HashMap<(Hash, OutputId), Movement<'a>>;

/// Returns the movements of `history`, and its payments out of MWEB that no wallet has received.
fn list_movements<'a>(history: &'a WalletHistory) -> (Movements<'a>, Vec<Movement<'a>>) {
    let (mut movements, mut peg_outs) = (Movements::new(), HashMap::<_, Vec<_>>::new());
    for (hash, transaction) in &history.transactions {
        let create_movement = |output: &'a WalletOutput| Movement {
            transaction,
            output,
            is_received: false,
            is_sent: false,
            has_receipt: output.recipient.is_some() && output.amount > 0,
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

/// The blocks that the database covers, which need not be those of the statement.
struct Coverage {
    /// 0 if it is unknown.
    first_height: u64,
    /// A credit of any other block is false, and belongs to every statement.
    credit_heights: RangeInclusive<u64>,
}

impl Coverage {
    fn new(state: &State) -> Self {
        let BlockRange { min_credit_height, last_block, .. } = state.block_range;
        Self {
            first_height: state.get_first_block_height().unwrap_or(0),
            credit_heights: min_credit_height.unwrap_or(0)
                ..=last_block.map_or(u64::MAX, |it| it.height),
        }
    }
}

/// Returns whether `row`, whose output no wallet lists, is a credit of the statement of `heights`.
fn is_unlisted_credit_due(
    row: &Row,
    history: &WalletHistory,
    heights: &RangeInclusive<u64>,
    coverage: &Coverage,
) -> bool {
    let height =
        history.transactions.get(&row.key.0).map(|it| it.block_height).or(row.block_height);
    row.is_credit
        && !history.later_hashes.contains(&row.key.0)
        && height.is_none_or(|it| heights.contains(&it) || !coverage.credit_heights.contains(&it))
}

/// `role` is that of the recipient if the movement has no row.
fn add_movement(
    statement: &mut Statement,
    coverage: &Coverage,
    hash: Option<Hash>,
    movement: &Movement,
    role: Option<Role>,
) {
    let Movement { transaction, output, is_received, is_sent, has_receipt, ref row } = *movement;
    let (first_height, last_height) = (statement.first_block_height, statement.last_block_height);
    let (amount, height) = (output.amount, transaction.block_height);
    let receipt_height = height + if transaction.is_coinbase { COINBASE_MATURITY } else { 0 };
    if receipt_height > last_height {
        if height >= first_height {
            statement.add_amount(Category::ImmatureCoinbase, amount);
        }
        return;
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
    let credit = row.as_ref().filter(|row| row.is_credit);
    if let Some(row) = credit
        .filter(|_| height < first_height && receipt_height < *coverage.credit_heights.start())
    {
        statement.add_amount(Category::Credits, row.amount);
        return add_discrepancy(statement, Cause::DifferentRow, -row.amount);
    }
    if height < first_height {
        // The opening balance has it. A coinbase up to the anchor never gets a receipt.
        if receipt_height < first_height || (row.is_none() && height < coverage.first_height) {
            return;
        }
        statement.add_amount(Category::ImmatureCoinbase, -amount);
    }
    if let Some(row) = credit {
        statement.add_amount(Category::Credits, row.amount);
        if is_sent {
            statement.add_own_payment(row.key, output.address.clone(), amount);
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
        (true, true, Some(Role::Deposit)) if has_receipt => {
            statement.add_amount(Category::CreditsPaidByWallet, -amount);
            add_discrepancy(statement, Cause::MissingRow, amount);
        }
        (true, true, _) => {}
        (true, false, _) if row.is_some() => statement.add_amount(Category::OtherIncome, amount),
        (true, false, _) if !has_receipt => {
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

    /// Explains how the balance of `history` has changed in `blocks`. `fetch_outputs` reads the wallets'
    /// transactions in which the listing and the rows differ.
    pub fn reconcile_wallet(
        &mut self,
        network: Network,
        blocks: &ReconciledBlocks,
        history: &WalletHistory,
        fetch_outputs: impl FnOnce(Vec<Hash>) -> Result<RawOutputs>,
    ) -> Result<Statement> {
        let heights = [*blocks.heights.start(), *blocks.heights.end()];
        let mut statement = Statement::new(&network.get_profile().unit, heights, history.balance);
        let (mut movements, peg_outs) = list_movements(history);
        let mut unlisted_rows = Vec::new();
        let (coverage, entries, texts) = read_report_state(&mut self.store, |store, state| {
            state.require_scanned()?;
            let coverage = Coverage::new(&state);
            visit_rows(store, &state, |row| {
                match movements.get_mut(&(row.key.0, OutputId::Index(row.key.1))) {
                    Some(movement) => movement.row = Some(row),
                    None if is_unlisted_credit_due(&row, history, &blocks.heights, &coverage) => {
                        unlisted_rows.push(row)
                    }
                    None => {}
                }
            })?;
            let unmatched = movements.values().chain(&peg_outs).filter(|it| it.row.is_none());
            let entries =
                load_entries(store, &state, unmatched.filter_map(|it| it.output.recipient))?;
            Ok((
                coverage,
                entries,
                load_texts(store, unlisted_rows.iter().map(|row| row.recipient))?,
            ))
        })?;

        let is_doubtful = |movement: &Movement| {
            let has_deposit_role =
                |it| entries.get(&it).is_some_and(|entry| entry.role == Role::Deposit);
            let is_expected =
                !movement.is_sent || movement.output.recipient.is_some_and(has_deposit_role);
            let is_in_period = movement.transaction.block_height + COINBASE_MATURITY >= heights[0];
            movement.row.is_none()
                && movement.is_received
                && movement.has_receipt
                && is_expected
                && is_in_period
        };
        let is_funded =
            |hash: &Hash| history.transactions.get(hash).is_some_and(|it| it.fee.is_some());
        let hashes = movements.iter().filter(|(_, it)| is_doubtful(it)).map(|((hash, _), _)| *hash);
        let hashes = BTreeSet::from_iter(
            hashes.chain(unlisted_rows.iter().map(|row| row.key.0).filter(is_funded)),
        );
        let outputs = fetch_outputs(hashes.into_iter().collect())?;
        for (&(hash, index), (recipient, _)) in &outputs {
            if let Some(movement) = movements.get_mut(&(hash, OutputId::Index(index))) {
                movement.has_receipt &= movement.output.recipient == Some(*recipient);
            }
        }
        for Row { key, recipient, amount, .. } in unlisted_rows {
            statement.add_amount(Category::Credits, amount);
            // A wallet lists every output of its own transaction, except change.
            let is_in_period = |it: &WalletTransaction| blocks.heights.contains(&it.block_height);
            if is_funded(&key.0)
                && is_in_period(&history.transactions[&key.0])
                && outputs.get(&key) == Some(&(recipient, amount))
            {
                statement.add_own_payment(key, texts.get(&recipient).cloned(), amount);
                continue;
            }
            statement.add_discrepancy(Discrepancy {
                cause: Cause::AbsentFromWallet,
                transaction_hash: Some(key.0),
                output_index: Some(key.1),
                address: Some(texts.get(&recipient).cloned().unwrap_or(recipient.to_string())),
                amount: -amount,
            });
        }
        let movements = movements.iter().map(|((hash, _), movement)| (Some(*hash), movement));
        for (hash, movement) in movements.chain(peg_outs.iter().map(|it| (None, it))) {
            let recipient = movement.output.recipient.filter(|_| movement.row.is_none());
            add_movement(
                &mut statement,
                &coverage,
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
            } else if let Some(fee @ ..0) = transaction.fee {
                // The inputs of another party, less the fee, have paid that much of the outputs.
                statement.totals.entry(Category::Withdrawals).or_default().amount -= fee;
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
        statement.own_payments.sort_unstable();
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
