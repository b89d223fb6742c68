//! The columns, indexes and views whose definition both database systems accept.

use anyhow::{Context, Result};

use crate::{
    database::{CREDITS_TABLE, INSERTED_COLUMNS, TRANSFER_TABLES},
    store::Store,
};

/// The definition of `pawl_address_roles`. An address's newest row applies.
pub(crate) const ROLES_QUERY: &str = "
    SELECT address, role FROM pawl_address_changes AS change
    WHERE action <> 'remove' AND NOT EXISTS (
        SELECT 1 FROM pawl_address_changes AS later
        WHERE later.address = change.address AND later.id > change.id)";

/// `INSERTED_COLUMNS`, with their types in PostgreSQL.
const TYPED_TRANSFER_COLUMNS: &str = "id bigint, transaction_hash text, checkpoint_height bigint, receipt_index bigint, \
    sender text, recipient text, amount numeric, memo bytea, output_index bigint, certified_at timestamptz";

/// The value of `is_reviewed` for a transfer that a recovery has lost.
pub(crate) const LOST_REVIEW_VALUE: u64 = 2;

/// The table, name and type of each column that schema version 5 adds, in new and in migrated tables.
const VERSION_5_COLUMNS: [[&str; 3]; 3] = [
    ["pawl_address_changes", "role", "text NOT NULL DEFAULT 'deposit'"],
    ["pawl_address_changes", "first_chain_index", "integer"],
    ["pawl_internal_transfers", "is_reviewed", "integer NOT NULL DEFAULT 0"],
];

/// Returns the definition of `pawl_held_transfers`. The service reads no view, so that its role needs
/// no new privilege after a migration.
pub(crate) fn format_held_query() -> String {
    format!(
        "SELECT {INSERTED_COLUMNS} FROM pawl_internal_transfers WHERE is_reviewed = 0
         AND EXISTS (SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = recipient AND role = 'deposit')"
    )
}

/// Creates what the tables of `Database::create_tables` lack. Runs no statement that needs their owner
/// if nothing is missing.
pub(crate) fn complete_schema(store: &mut Store) -> Result<()> {
    let mut statements = Vec::new();
    for [table, name, definition] in VERSION_5_COLUMNS {
        if !store.has_column(table, name)? {
            statements.push(format!("ALTER TABLE {table} ADD COLUMN {name} {definition}"));
        }
    }
    let invalid_query = format!(
        "SELECT {INSERTED_COLUMNS} FROM pawl_credits
         WHERE EXISTS (SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = recipient AND role <> 'deposit')"
    );
    // The index has every column, so that a lookup reads one leaf page.
    let index =
        "ON pawl_address_changes (address, id, action, role, first_chain_index, first_height)";
    if !store.has_relation("pawl_address_changes_address")? {
        statements.push(format!("CREATE INDEX pawl_address_changes_address {index}"));
    }
    for (name, columns, query) in [
        ("pawl_address_roles", "address text, role text", ROLES_QUERY.into()),
        ("pawl_held_transfers", TYPED_TRANSFER_COLUMNS, format_held_query()),
        ("pawl_invalid_credits", TYPED_TRANSFER_COLUMNS, invalid_query),
    ] {
        statements.extend(store.list_view_statements(name, columns, &query)?);
    }
    for table in TRANSFER_TABLES {
        let (key_index, recipient_index) =
            (format!("{table}_output"), format!("{table}_recipient"));
        match (store.has_relation(&key_index)?, store.has_indexes || table != CREDITS_TABLE) {
            (false, true) => statements.extend([
                format!(
                    "CREATE UNIQUE INDEX {key_index} ON {table} (transaction_hash, output_index)"
                ),
                format!("CREATE INDEX IF NOT EXISTS {recipient_index} ON {table} (recipient, id)"),
            ]),
            (true, false) => statements.extend(
                [key_index, recipient_index].map(|it| format!("DROP INDEX IF EXISTS {it}")),
            ),
            _ => {}
        }
    }
    statements.iter().try_for_each(|statement| {
        let advice = match statement.starts_with("CREATE UNIQUE") {
            true => "start once as the role that owns them, or if a key has two rows, restore a backup into an empty database",
            false => "start once as the role that owns them",
        };
        store.scan_rows(statement).map(drop).with_context(|| format!("cannot change the tables; {advice}"))
    })
}
