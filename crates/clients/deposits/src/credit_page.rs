//! The pages of transfers that the HTTP API and the webhook deliver.

use std::collections::HashMap;

use anyhow::Result;
use pawl_certificate::{Address, Hash};
use schemars::JsonSchema;
use serde::Serialize;

use crate::{
    credit_reviews::find_invalid_credits,
    database::CREDITS_TABLE,
    migration::require_checked_credit,
    own_address_check::OwnAddressCheck,
    registry::{load_entries, load_texts},
    schema::format_held_query,
    state::State,
    store::{Store, parse_address, parse_key},
    transfer_ids::list_repeats,
};

/// A row of `pawl_credits` or `pawl_held_transfers`.
#[derive(Serialize, JsonSchema)]
pub(crate) struct Transfer {
    /// Grows in commit order, with gaps. It is below 2^53. A restore, or a correction of a role, can change it.
    pub id: i64,
    /// `transaction_hash:output_index`, which identifies the transfer for good. Book each key once.
    key: String,
    transaction_hash: Hash,
    output_index: u32,
    /// A decimal number in the chain's smallest unit.
    amount: String,
    recipient: Address,
    /// The recipient in Base58 or Bech32, if it was registered so.
    address: Option<String>,
    /// The label with which the recipient was registered.
    label: Option<String>,
    /// The label of the recipient's descriptor.
    descriptor_label: Option<String>,
    /// The index of the recipient in its descriptor.
    derivation_index: Option<u32>,
    sender: Address,
    /// On the built-in chain, the sender chooses it.
    memo: String,
    checkpoint_height: u64,
    receipt_index: u32,
    /// The block that has the transaction. On the built-in chain, the checkpoint's pivot block.
    block_height: Option<u64>,
    block_hash: Option<Hash>,
    /// The time that the checkpoint certifies, in RFC 3339.
    certified_at: Option<String>,
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct CreditPage {
    pub credits: Vec<Transfer>,
    /// The `after_id` of the next page. Store it in the transaction that books these credits.
    pub last_id: i64,
    /// Whether later rows exist already.
    pub has_more: bool,
}

impl CreditPage {
    /// Leaves credits to the next page until the JSON text has at most `max_bytes`, or one credit. A sender
    /// chooses the length of a memo's text.
    pub fn limit_size(&mut self, max_bytes: usize) -> Result<()> {
        while self.credits.len() > 1 && serde_json::to_vec(self)?.len() > max_bytes {
            self.credits.truncate(self.credits.len() * 3 / 4);
            (self.last_id, self.has_more) = (self.credits[self.credits.len() - 1].id, true);
        }
        Ok(())
    }
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct HeldTransferPage {
    held_transfers: Vec<Transfer>,
    /// The `after_id` of the next page.
    last_id: i64,
    has_more: bool,
}

/// Returns up to `limit` rows of `source` that meet `condition` and follow `after_id`, the last one's id, and
/// whether more follow.
fn load_rows(
    store: &mut Store,
    source: &str,
    condition: &str,
    after_id: i64,
    limit: usize,
) -> Result<(Vec<Transfer>, i64, bool)> {
    let (memo, time) = store.call_database(|it| {
        (it.format_hex_expression("memo"), it.format_time_expression("certified_at"))
    });
    let query = format!(
        "SELECT CAST(id AS text) AS id_text, transaction_hash, CAST(output_index AS text), CAST(amount AS text),
             recipient, coalesce(label, ''), coalesce(CAST(derivation_index AS text), ''), sender, {memo},
             CAST(checkpoint_height AS text), CAST(receipt_index AS text), coalesce({time}, ''),
             coalesce(CAST(block_height AS text), ''), coalesce(block_hash, ''), coalesce(descriptor_label, '')
         FROM {source} WHERE id > {after_id} {condition} ORDER BY id LIMIT {}",
        limit + 1
    );
    let parse_row = |row: &Vec<String>| {
        let (transaction_hash, output_index) = parse_key(&row[1], &row[2])?;
        let get_text = |index: usize| Some(row[index].clone()).filter(|it| !it.is_empty());
        Ok(Transfer {
            id: row[0].parse()?,
            key: format!("{transaction_hash}:{output_index}"),
            transaction_hash,
            output_index,
            amount: row[3].clone(),
            recipient: parse_address(&row[4])?,
            address: None,
            label: get_text(5),
            descriptor_label: get_text(14),
            derivation_index: row[6].parse().ok(),
            sender: parse_address(&row[7])?,
            memo: String::from_utf8_lossy(&const_hex::decode(&row[8])?).into(),
            checkpoint_height: row[9].parse()?,
            receipt_index: row[10].parse()?,
            block_height: row[12].parse().ok(),
            block_hash: row[13].parse().ok(),
            certified_at: get_text(11),
        })
    };
    let rows = store.query_rows(&query, &[])?;
    let mut transfers = rows.iter().take(limit).map(parse_row).collect::<Result<Vec<_>>>()?;
    let texts = load_texts(store, transfers.iter().map(|it| it.recipient))?;
    for transfer in &mut transfers {
        transfer.address = texts.get(&transfer.recipient).cloned();
    }
    let last_id = transfers.last().map_or(after_id, |it| it.id);
    Ok((transfers, last_id, rows.len() > limit))
}

fn load_valid_credits(
    store: &mut Store,
    state: &State,
    condition: &str,
    after_id: i64,
    limit: usize,
) -> Result<CreditPage> {
    let (mut credits, last_id, has_more) =
        load_rows(store, CREDITS_TABLE, condition, after_id, limit)?;
    require_checked_credit(state, credits.first().map(|it| it.id))?;
    let entries = load_entries(store, state, credits.iter().map(|it| it.recipient))?;
    // The address may have got its label after the row.
    for credit in &mut credits {
        let label = entries.get(&credit.recipient).and_then(|it| it.label.clone());
        credit.label = label.or(credit.label.take());
    }
    let keys =
        credits.iter().map(|it| (it.id, (it.transaction_hash, it.output_index), it.recipient));
    let invalid_ids = find_invalid_credits(store, state, keys)?;
    credits.retain(|credit| !invalid_ids.contains(&credit.id));
    Ok(CreditPage { credits, last_id, has_more })
}

/// Returns the credits before the first of `repeats`. Without any, returns the repeats before the next credit.
fn load_page_with_repeats(
    store: &mut Store,
    state: &State,
    condition: &str,
    (after_id, limit): (i64, usize),
    repeats: Vec<(i64, i64)>,
) -> Result<CreditPage> {
    let (next_credits, ..) = load_rows(store, CREDITS_TABLE, condition, after_id, 1)?;
    let next_id = next_credits.first().map_or(i64::MAX, |it| it.id);
    let (first_repeat_id, _) = repeats[0];
    if next_id < first_repeat_id {
        let condition = format!("{condition} AND id < {first_repeat_id}");
        return Ok(CreditPage {
            has_more: true,
            ..load_valid_credits(store, state, &condition, after_id, limit)?
        });
    }
    let count = repeats.partition_point(|(id, _)| *id < next_id).min(limit);
    let second_ids = HashMap::<_, _>::from_iter(
        repeats[..count].iter().map(|(id, credit_id)| (*credit_id, *id)),
    );
    let condition =
        format!("AND id IN ({})", Vec::from_iter(second_ids.keys().map(i64::to_string)).join(","));
    let mut credits = load_valid_credits(store, state, &condition, 0, limit)?.credits;
    credits.iter_mut().for_each(|credit| credit.id = second_ids[&credit.id]);
    credits.sort_by_key(|credit| credit.id);
    Ok(CreditPage {
        credits,
        last_id: repeats[count - 1].0,
        has_more: count < repeats.len() || next_id < i64::MAX,
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Api,
    /// Its stored position moves back for a credit that becomes valid again.
    Webhook,
}

/// Returns the credits after `after_id`, of `recipient` or of all. Omits the invalid ones.
pub(crate) fn load_credit_page(
    store: &mut Store,
    reader: Reader,
    own_addresses: &OwnAddressCheck,
    recipient: Option<Address>,
    after_id: i64,
    limit: usize,
) -> Result<CreditPage> {
    let condition = recipient.map(|it| format!("AND recipient = '{it}'")).unwrap_or_default();
    store.read_state(|store, state| {
        store.require_no_conflict()?;
        own_addresses.require_registered(&state)?;
        let repeats = if reader == Reader::Api {
            list_repeats(store, &condition, after_id, limit + 1)?
        } else {
            Vec::new()
        };
        match repeats[..] {
            [] => load_valid_credits(store, &state, &condition, after_id, limit),
            _ => load_page_with_repeats(store, &state, &condition, (after_id, limit), repeats),
        }
    })
}

pub(crate) fn load_held_page(
    store: &mut Store,
    after_id: i64,
    limit: usize,
) -> Result<HeldTransferPage> {
    let source = format!("({}) AS held", format_held_query());
    let (held_transfers, last_id, has_more) =
        store.read_state(|store, _| load_rows(store, &source, "", after_id, limit))?;
    Ok(HeldTransferPage { held_transfers, last_id, has_more })
}
