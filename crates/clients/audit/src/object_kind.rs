//! Rule F18: the fields of an object give it exactly one kind.

use crate::strict_json::{Fields, StrictJson};

/// The fields in which a reader finds a payment. Each must be part of a verified object.
pub(crate) const PAYMENT_FIELDS: [&str; 4] = ["receipt", "receipts", "recipient", "amount"];

/// The optional fields of a receipt.
const RECEIPT_OPTIONS: [&str; 2] = ["output_index", "block"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ObjectKind {
    Error,
    Response,
    Notification,
    Page,
    Proof,
    Entry,
    Conflict,
    Certificate,
    Record,
    StakeTable,
    Header,
    RawHeader,
}

/// Returns the kinds that can have the field `name`. A field of only one kind identifies it.
fn list_kinds(name: &str) -> &'static [ObjectKind] {
    use ObjectKind::*;
    match name {
        "error" => &[Error],
        "result" => &[Response],
        "params" => &[Notification],
        "checkpoints" => &[Page],
        "receipt" | "path" => &[Proof],
        "receipts" => &[Entry],
        "own" | "other" => &[Conflict],
        "checkpoint" | "signers" => &[Certificate],
        "members" => &[Record],
        "entries" => &[StakeTable],
        "transactions_root" => &[Header],
        "raw_header" => &[RawHeader],
        "certificate" => &[Proof, Entry],
        "committee" => &[Page, Conflict],
        _ => &[],
    }
}

/// Returns whether a reader that ignores letter case must not find `name` in an unknown field.
pub(crate) fn is_reserved_field(name: &str) -> bool {
    !list_kinds(name).is_empty()
        || PAYMENT_FIELDS.contains(&name)
        || RECEIPT_OPTIONS.contains(&name)
}

pub(crate) fn classify_object(fields: &Fields) -> Result<ObjectKind, String> {
    let is_present = |(name, value): &(&String, &StrictJson)| match name.as_str() {
        "params" => value.list_fields().get("result").is_some_and(|result| !result.is_null()),
        _ => !value.is_null(),
    };
    let mut names = fields.iter().filter(is_present).map(|(name, _)| (name, list_kinds(name)));
    let Some((name, &[kind])) = names.clone().find(|(_, kinds)| kinds.len() == 1) else {
        return Err("expected a certificate, deposit proof, checkpoint with receipts, \
                    committee record, header, stake table or conflict"
            .into());
    };
    match names.find(|(_, kinds)| !kinds.is_empty() && !kinds.contains(&kind)) {
        Some((other_name, _)) => Err(format!("one object has both `{name}` and `{other_name}`")),
        None => Ok(kind),
    }
}
