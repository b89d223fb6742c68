//! Writes the proofs of a period's credits as a bundle. The database selects the credits, the nodes supply
//! the proofs, and each line is verified as `pawl verify` does, so a bundle that has its end is valid.

use std::{
    collections::HashMap,
    io::{self, Write},
    ops::RangeInclusive,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use pawl_audit::{
    BUNDLE_VERSION, BundleCheckpoint, BundleDeposit, BundleEnd, BundleHeader, BundleLine,
    BundleVerifier, HistoryLinks, Period, format_time,
};
use pawl_certificate::{Address, Committee, CommitteeRecord, HistoryProof};
use pawl_client::SecretUrl;
use tokio::runtime::Runtime;

use crate::{
    Operator, TransferRow,
    commands::read_report_state,
    credit_reviews::find_invalid_credits,
    database::CREDITS_TABLE,
    export_source::{CheckpointProofs, ProofSource},
    network_check::BUILT_IN_NETWORK_NAME,
    position::Position,
    registry::load_texts,
    state::State,
    store::{CHUNK_ROW_COUNT, Store},
};

/// The checkpoints whose proofs are requested at once.
const CONCURRENT_CHECKPOINTS: usize = 8;

/// An inclusive end of a period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeriodBound {
    /// A checkpoint of the current chain.
    Height(u64),
    /// The certified Unix times, in milliseconds, of a day or a second.
    Time(RangeInclusive<u64>),
}

/// The `checkpoint_height`, `receipt_index` and `id` of a credit.
type RowPosition = (u64, u32, i64);

/// A time that must follow a checkpoint of the current chain, from which the database has every credit.
struct StartCheck {
    height: u64,
    time_ms: u64,
}

/// Fails unless `period` starts within the checkpoints that the database covers, or only a certificate can tell.
/// Gives a period without a start that of the database, unless that would omit credits.
fn check_start(
    store: &mut Store,
    state: &State,
    period: &mut Period,
) -> Result<Option<StartCheck>> {
    let (_, oldest_range) = state.iter_chains().next().expect("it has the current chain");
    let start = state.first_position;
    if start <= oldest_range.start {
        return Ok(None);
    }
    let is_on_current_chain = start.chain_index == state.chain_index;
    let height = if is_on_current_chain { start.height.max(1) } else { 1 };
    if let Some(first_height) = period.first_height {
        ensure!(
            first_height >= height,
            "--from is {first_height}, but the database starts at checkpoint {height}"
        );
        return Ok(None);
    }
    let mut has_credit = |condition: String| {
        let query = format!("SELECT 1 FROM pawl_credits WHERE {condition} LIMIT 1");
        store.scan_number(&query).map(|it| it.is_some())
    };
    if period.first_time_ms.is_none() {
        let name = state.name_position(start);
        ensure!(
            is_on_current_chain && !has_credit(format!("checkpoint_height < {height}"))?,
            "the database starts at checkpoint {} of chain {}, and has not every earlier credit; give a later --from",
            name.height,
            name.chain_id.unwrap_or(state.cursor.chain_id)
        );
    }
    period.first_height = is_on_current_chain.then_some(height);
    let Some(time_ms) = period.first_time_ms.or(period.last_time_ms.map(|it| it + 1)) else {
        return Ok(None);
    };
    // A row does not name its chain, so that of an earlier one could have such a height.
    let is_covered = start.chain_index == oldest_range.start.chain_index
        && has_credit(format!(
            "checkpoint_height >= {} AND certified_at < '{}'",
            start.height,
            format_time(time_ms)
        ))?;
    Ok((!is_covered).then_some(StartCheck { height, time_ms }))
}

/// Fails unless the database has every credit of the period.
fn select_period(
    store: &mut Store,
    state: &State,
    from: Option<PeriodBound>,
    to: Option<PeriodBound>,
) -> Result<(Period, Option<StartCheck>)> {
    let mut period = Period { last_height: state.cursor.checkpoint_height, ..Period::default() };
    match from {
        Some(PeriodBound::Height(height)) => period.first_height = Some(height),
        Some(PeriodBound::Time(times)) => period.first_time_ms = Some(*times.start()),
        None => {}
    }
    let advice = "omit --to for all credits so far";
    match to {
        Some(PeriodBound::Height(height)) => {
            ensure!(
                height <= period.last_height,
                "--to is {height}, but the service has only reached checkpoint {}; {advice}",
                period.last_height
            );
            period.last_height = height;
        }
        Some(PeriodBound::Time(times)) => {
            let time_ms = state.cursor.trust.map_or(0, |trust| trust.time_ms);
            ensure!(
                *times.end() < time_ms,
                "--to ends at {}, but the service has only reached {}; {advice}",
                format_time(*times.end()),
                format_time(time_ms)
            );
            period.last_time_ms = Some(*times.end());
        }
        None => {}
    }
    let start_check = check_start(store, state, &mut period)?;
    ensure!(
        period.first_height <= Some(period.last_height)
            && period.first_time_ms <= period.last_time_ms.or(Some(u64::MAX)),
        "--from is after the end of the period: {period}"
    );
    let get_position = |height| Position::new(state.chain_index, height);
    let positions = period.first_height.map_or(Position::MIN, get_position)
        ..get_position(period.last_height + 1);
    let unscanned = state.unscanned.intersection(&[positions].into()).collect();
    State { unscanned, ..state.clone() }.require_scanned()?;
    Ok((period, start_check))
}

/// Returns a condition that every credit of `period` meets. A row does not name its chain, so one of a
/// halted chain may meet it in error.
fn format_condition(store: &mut Store, state: &State, period: &Period) -> Result<String> {
    let mut conditions = vec![format!("checkpoint_height >= {}", period.first_height.unwrap_or(0))];
    if period.first_height.is_some()
        || state.recovery_ids == [0; 2] && state.halted_chains.is_empty()
    {
        conditions.push(format!("checkpoint_height <= {}", period.last_height));
    }
    if let Some(time) = period.last_time_ms.map(format_time) {
        conditions.push(format!("(certified_at IS NULL OR certified_at <= '{time}')"));
    }
    if let Some(time) = period.first_time_ms.map(format_time) {
        // The proof of a row without a time decides, unless it precedes a row of the current chain that is too early.
        let halted_height = state.halted_chains.iter().map(|it| it.last_height).max().unwrap_or(0);
        let query = format!(
            "SELECT max(checkpoint_height) FROM pawl_credits
             WHERE certified_at < '{time}' AND id > {} AND checkpoint_height > {halted_height}",
            state.recovery_ids[0]
        );
        let height = store.scan_number(&query)?.unwrap_or(0);
        conditions.push(format!(
            "(certified_at IS NULL AND checkpoint_height > {height} OR certified_at >= '{time}')"
        ));
    }
    Ok(conditions.join(" AND "))
}

/// Returns the credits that meet `condition` in ledger order, without those that a recovery has lost.
fn list_positions(store: &mut Store, state: &State, condition: &str) -> Result<Vec<RowPosition>> {
    let (mut positions, mut last_id) = (Vec::new(), 0);
    while let rows @ [_, ..] = &store.scan_rows(&format!(
        "SELECT CAST(checkpoint_height AS text), CAST(receipt_index AS text), CAST(id AS text) AS id_text
         FROM pawl_credits WHERE id > {last_id} AND {condition} ORDER BY id LIMIT {CHUNK_ROW_COUNT}"
    ))?[..]
    {
        for row in rows {
            last_id = row[2].parse()?;
            if !state.lost_credit_ids.contains(&last_id) {
                positions.push((row[0].parse()?, row[1].parse()?, last_id));
            }
        }
    }
    positions.sort_unstable();
    Ok(positions)
}

/// Consecutive credits of a bundle.
struct Page {
    /// The valid credits of each checkpoint height, with their `receipt_index`.
    groups: Vec<Vec<(u32, TransferRow)>>,
    texts: HashMap<Address, String>,
}

fn load_page(store: &mut Store, state: &State, positions: &[RowPosition]) -> Result<Page> {
    let mut rows = HashMap::new();
    for chunk in positions.chunks(CHUNK_ROW_COUNT) {
        let ids = Vec::from_iter(chunk.iter().map(|(.., id)| id.to_string())).join(",");
        let clauses = format!("{CREDITS_TABLE} WHERE id IN ({ids})");
        rows.extend(store.load_transfers(&clauses)?.into_iter().map(|row| (row.id, row)));
    }
    ensure!(rows.len() == positions.len(), "pawl_credits has lost rows during the export");
    let invalid_ids =
        find_invalid_credits(store, state, rows.values().map(TransferRow::get_identity))?;
    rows.retain(|id, _| !invalid_ids.contains(id));
    let texts = load_texts(store, rows.values().map(|row| row.recipient))?;
    let groups = positions.chunk_by(|a, b| a.0 == b.0).map(|group| {
        group.iter().filter_map(|(_, index, id)| Some((*index, rows.remove(id)?))).collect()
    });
    Ok(Page { groups: groups.collect(), texts })
}

struct BundleWriter<W> {
    output: W,
    verifier: BundleVerifier,
    earlier_record: Option<CommitteeRecord>,
    deposit_count: u64,
}

fn write_line(output: &mut impl Write, line: &BundleLine) -> Result<()> {
    serde_json::to_writer(&mut *output, line)?;
    Ok(writeln!(output)?)
}

/// Returns a writer that only verifies checkpoints, of any period.
fn create_discarding_writer(
    committee: &Committee,
    header: &BundleHeader,
) -> Result<BundleWriter<io::Sink>> {
    let period = Period { last_height: u64::MAX, ..Period::default() };
    BundleWriter::new(io::sink(), committee, BundleHeader { period, ..header.clone() })
}

impl StartCheck {
    async fn compare_time(
        self,
        source: &ProofSource,
        mut writer: BundleWriter<io::Sink>,
    ) -> Result<()> {
        let Self { height, time_ms } = self;
        let proofs = source.fetch_checkpoint(height).await.with_context(|| {
            format!("the database starts at checkpoint {height}, whose time is unknown; give a height as --from")
        })?;
        let checkpoint = proofs.certificate.checkpoint.clone();
        ensure!(checkpoint.height == height, "a node has given another checkpoint than {height}");
        writer.add_checkpoint(source, proofs, &HashMap::new()).await?;
        writer.finish_bundle()?;
        ensure!(
            checkpoint.time_ms < time_ms,
            "the database starts at checkpoint {height}, which is certified at {}; give later times, or heights",
            format_time(checkpoint.time_ms)
        );
        Ok(())
    }
}

impl<W: Write> BundleWriter<W> {
    fn new(mut output: W, committee: &Committee, header: BundleHeader) -> Result<Self> {
        let verifier = BundleVerifier::new("the bundle", committee, &header)?;
        write_line(&mut output, &BundleLine::Bundle(header))?;
        Ok(Self { output, verifier, earlier_record: None, deposit_count: 0 })
    }

    /// Writes the end once every line is verified, and returns the number of deposits.
    fn finish_bundle(self) -> Result<u64> {
        let Self { mut output, mut verifier, deposit_count, .. } = self;
        let end = BundleLine::End(BundleEnd { deposit_count });
        let result = verifier.add_line(end.clone()).and_then(|()| verifier.finish());
        result.context("a node has given a false proof")?;
        write_line(&mut output, &end)?;
        output.flush()?;
        Ok(deposit_count)
    }

    fn add_line(&mut self, line: BundleLine) -> Result<()> {
        write_line(&mut self.output, &line)?;
        self.verifier.add_line(line).context("a node has given a false proof")
    }

    async fn add_checkpoint(
        &mut self,
        source: &ProofSource,
        proofs: CheckpointProofs,
        texts: &HashMap<Address, String>,
    ) -> Result<()> {
        let CheckpointProofs { certificate, history, recovery, deposits } = proofs;
        while let last_height = self.verifier.get_committee().last_height
            && last_height < certificate.checkpoint.height
            && recovery.is_none()
        {
            self.add_line(BundleLine::Handoff(source.fetch_handoff(last_height).await?.into()))?;
        }
        let mut links = None;
        if let Some(HistoryProof { committee, accumulator_path, descendants, certificate }) =
            history
        {
            if self.earlier_record.replace(committee.clone()).as_ref() != Some(&committee) {
                self.add_line(BundleLine::EarlierCommittee(committee.into()))?;
            }
            links = Some(HistoryLinks { accumulator_path, descendants, certificate });
        }
        let entry = BundleCheckpoint { certificate, history: links, recovery };
        self.add_line(BundleLine::Checkpoint(entry.into()))?;
        for deposit in deposits {
            let address = texts.get(&deposit.receipt.recipient).cloned();
            self.add_line(BundleLine::Deposit(BundleDeposit { address, ..deposit }))?;
            self.deposit_count += 1;
        }
        Ok(())
    }
}

impl Operator {
    /// Writes to `output` the bundle of the valid credits between `from` and `to`, for a verifier that trusts
    /// `committee`. Returns their number. After an error, `output` lacks the bundle's end.
    pub fn export_bundle(
        &mut self,
        urls: &[SecretUrl],
        committee: &Committee,
        [from, to]: [Option<PeriodBound>; 2],
        output: impl Write,
    ) -> Result<u64> {
        let chain_id = committee.get_record().chain_id;
        let (state, period, start_check, positions) =
            read_report_state(&mut self.store, |store, state| {
                let actual = state.cursor.chain_id;
                ensure!(
                    actual == chain_id,
                    "the database is of chain {actual}, and --committee of {chain_id}"
                );
                let (period, start_check) = select_period(store, &state, from, to)?;
                let condition = format_condition(store, &state, &period)?;
                list_positions(store, &state, &condition)
                    .map(|positions| (state, period, start_check, positions))
            })?;
        let runtime = Runtime::new()?;
        let source = Arc::new(ProofSource::new(urls, committee.get_record(), &state)?);
        let genesis = match state.network_name.as_deref() {
            Some(BUILT_IN_NETWORK_NAME) => Vec::new(),
            _ => runtime.block_on(source.fetch_bitcoin_genesis())?,
        };
        let header = BundleHeader { version: BUNDLE_VERSION, chain_id, period, genesis };
        if let Some(check) = start_check {
            runtime.block_on(
                check.compare_time(&source, create_discarding_writer(committee, &header)?),
            )?;
        }
        // Only a verified proof shows that a selected credit is outside the period.
        let mut omission_writer = create_discarding_writer(committee, &header)?;
        let mut writer = BundleWriter::new(output, committee, header)?;
        let mut remaining = &positions[..];
        while let Some(&(height, ..)) = remaining[..remaining.len().min(CHUNK_ROW_COUNT)].last() {
            let page_positions;
            (page_positions, remaining) =
                remaining.split_at(remaining.partition_point(|it| it.0 <= height));
            let Page { groups, texts } = self
                .store
                .run_transaction(false, |store| load_page(store, &state, page_positions))?;
            runtime.block_on(async {
                let tasks =
                    groups.into_iter().map(|rows| tokio::spawn(source.clone().fetch_proofs(rows)));
                let mut results = stream::iter(tasks).buffered(CONCURRENT_CHECKPOINTS);
                while let Some(result) = results.next().await {
                    for proofs in result?? {
                        match period.contains(chain_id, &proofs.certificate.checkpoint) {
                            true => writer.add_checkpoint(&source, proofs, &texts).await?,
                            false => {
                                omission_writer.add_checkpoint(&source, proofs, &texts).await?
                            }
                        }
                    }
                }
                anyhow::Ok(())
            })?;
        }
        omission_writer.finish_bundle()?;
        writer.finish_bundle()
    }
}
