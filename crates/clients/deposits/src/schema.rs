//! The tables, indexes and views, in the dialect of PostgreSQL.

use anyhow::{Context, Result};

use crate::{
    commands::{COMMAND_COLUMNS, COMMANDS_TABLE},
    credit_reviews::{DISPUTED_KEYS_CLAUSES, REVIEW_COLUMNS, REVIEWS_TABLE},
    database::{
        CREDITS_TABLE, Database, INSERTED_COLUMNS, INTERNAL_TRANSFERS_TABLE, TRANSFER_TABLES,
    },
    pending,
    registration_queue::{QUEUE_COLUMNS, QUEUE_TABLE},
    staging::{STAGING_COLUMNS, STAGING_TABLE},
    transfer_ids::{REPEAT_COLUMNS, REPEATS_TABLE},
};

/// `memo` is binary, because `text` cannot hold NUL.
const TRANSFER_COLUMNS: &str = "
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    transaction_hash text NOT NULL,
    checkpoint_height bigint NOT NULL,
    receipt_index bigint NOT NULL,
    sender text NOT NULL,
    recipient text NOT NULL,
    amount numeric(20) NOT NULL,
    memo bytea NOT NULL";

const CURSOR_COLUMNS: &str = "
    id integer PRIMARY KEY CHECK (id = 1),
    version bigint NOT NULL,
    checkpoint_height bigint NOT NULL,
    cursor text NOT NULL,
    updated_at timestamptz NOT NULL";

const ADDRESS_CHANGE_COLUMNS: &str = "
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    address text NOT NULL,
    action text NOT NULL,
    first_height bigint NOT NULL";

const CONFLICT_COLUMNS: &str =
    "reason text NOT NULL, certificate text NOT NULL, detected_at timestamptz NOT NULL";

/// `id` is a digest of the URL. `claim` identifies the delivery in progress, and is empty without one.
const WEBHOOK_COLUMNS: &str =
    "id text PRIMARY KEY, last_credit_id bigint NOT NULL, claim text NOT NULL";

pub(crate) const TABLES: &[(&str, &str)] = &[
    ("pawl_cursor", CURSOR_COLUMNS),
    (CREDITS_TABLE, TRANSFER_COLUMNS),
    (INTERNAL_TRANSFERS_TABLE, TRANSFER_COLUMNS),
    ("pawl_address_changes", ADDRESS_CHANGE_COLUMNS),
    ("pawl_addresses", "recipient text PRIMARY KEY, address text NOT NULL"),
    (STAGING_TABLE, STAGING_COLUMNS),
    (COMMANDS_TABLE, COMMAND_COLUMNS),
    (QUEUE_TABLE, QUEUE_COLUMNS),
    (REVIEWS_TABLE, REVIEW_COLUMNS),
    (REPEATS_TABLE, REPEAT_COLUMNS),
    ("pawl_conflicts", CONFLICT_COLUMNS),
    ("pawl_webhooks", WEBHOOK_COLUMNS),
    (pending::CACHE_TABLE, pending::CACHE_COLUMNS),
];

/// The definition of `pawl_address_roles`. An address's newest row applies.
pub(crate) const ROLES_QUERY: &str = "
    SELECT address, role FROM pawl_address_changes AS change
    WHERE action <> 'remove' AND NOT EXISTS (
        SELECT 1 FROM pawl_address_changes AS later
        WHERE later.address = change.address AND later.id > change.id)";

/// `INSERTED_COLUMNS`, with their types in PostgreSQL.
const TYPED_TRANSFER_COLUMNS: &str = "id bigint, transaction_hash text, checkpoint_height bigint, receipt_index bigint, \
    sender text, recipient text, amount numeric, memo bytea, output_index bigint, certified_at timestamptz, \
    label text, derivation_index bigint, block_height bigint, block_hash text, descriptor_label text";

/// The value of `is_reviewed` for a transfer that a recovery has lost.
pub(crate) const LOST_REVIEW_VALUE: u64 = 2;

/// The table, name and type of each column that schema versions 3 and 5 add, in new and in migrated tables.
const ADDED_COLUMNS: &[[&str; 3]] = &[
    [CREDITS_TABLE, "output_index", "bigint NOT NULL DEFAULT 0"],
    [CREDITS_TABLE, "certified_at", "timestamptz"],
    [INTERNAL_TRANSFERS_TABLE, "output_index", "bigint NOT NULL DEFAULT 0"],
    [INTERNAL_TRANSFERS_TABLE, "certified_at", "timestamptz"],
    [INTERNAL_TRANSFERS_TABLE, "is_reviewed", "integer NOT NULL DEFAULT 0"],
    ["pawl_address_changes", "role", "text NOT NULL DEFAULT 'deposit'"],
    ["pawl_address_changes", "first_chain_index", "integer"],
    ["pawl_address_changes", "label", "text"],
    ["pawl_address_changes", "descriptor_id", "bigint"],
    ["pawl_address_changes", "derivation_index", "bigint"],
    [CREDITS_TABLE, "label", "text"],
    [CREDITS_TABLE, "derivation_index", "bigint"],
    [INTERNAL_TRANSFERS_TABLE, "label", "text"],
    [INTERNAL_TRANSFERS_TABLE, "derivation_index", "bigint"],
    [CREDITS_TABLE, "block_height", "bigint"],
    [CREDITS_TABLE, "block_hash", "text"],
    [INTERNAL_TRANSFERS_TABLE, "block_height", "bigint"],
    [INTERNAL_TRANSFERS_TABLE, "block_hash", "text"],
    [STAGING_TABLE, "role", "text NOT NULL DEFAULT 'deposit'"],
    [CREDITS_TABLE, "descriptor_label", "text"],
    [INTERNAL_TRANSFERS_TABLE, "descriptor_label", "text"],
];

/// Returns the definition of `pawl_held_transfers`. The service reads no view, so that its role needs
/// no new privilege after a migration.
pub(crate) fn format_held_query() -> String {
    format!(
        "SELECT {INSERTED_COLUMNS} FROM pawl_internal_transfers WHERE is_reviewed = 0
         AND EXISTS (SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = recipient AND role = 'deposit')"
    )
}

/// Runs `CREATE {kind} {name} {definition}`, unless a relation has that name.
fn create_relation(
    database: &mut dyn Database,
    kind: &str,
    name: &str,
    definition: &str,
) -> Result<()> {
    if database.has_relation(name)? {
        return Ok(());
    }
    database.execute_statement(&format!("CREATE {kind} {name} {definition}"))
}

/// Creates what the database lacks, and drops the indexes of `pawl_credits` unless it `has_indexes`. Runs
/// no statement that needs the tables' owner if nothing changes.
pub(crate) fn complete_schema(database: &mut dyn Database, has_indexes: bool) -> Result<()> {
    for (table, columns) in TABLES {
        create_relation(database, "TABLE", table, &format!("({columns})"))?;
    }
    for &[table, name, definition] in ADDED_COLUMNS {
        if !database.has_column(table, name)? {
            if name == "output_index" {
                database.drop_hash_constraint(table)?;
            }
            database.execute_statement(&format!("ALTER TABLE {table} ADD {name} {definition}"))?;
        }
    }
    database.set_replica_identity("pawl_conflicts")?;
    // The index has every column, so that a lookup reads one leaf page.
    let index = "ON pawl_address_changes
        (address, id, action, role, first_chain_index, first_height, label, descriptor_id, derivation_index)";
    create_relation(database, "INDEX", "pawl_address_changes_address", index)?;
    let index = format!("ON {STAGING_TABLE} (bucket)");
    create_relation(database, "INDEX", "pawl_staged_addresses_bucket", &index)?;
    let index = format!("ON {} (unconfirmed_recipient)", pending::CACHE_TABLE);
    create_relation(database, "INDEX", "pawl_unfinalized_cache_recipient", &index)?;
    let index = format!("ON {REVIEWS_TABLE} (decision)");
    create_relation(database, "INDEX", "pawl_credit_reviews_decision", &index)?;
    let invalid_query = format!(
        "SELECT {INSERTED_COLUMNS} FROM pawl_credits
         WHERE EXISTS (SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = recipient AND role <> 'deposit')
         UNION SELECT {INSERTED_COLUMNS} FROM pawl_credits
         WHERE (transaction_hash, output_index) IN (SELECT transaction_hash, output_index {DISPUTED_KEYS_CLAUSES})"
    );
    for (name, columns, query) in [
        ("pawl_address_roles", "address text, role text", ROLES_QUERY.into()),
        ("pawl_held_transfers", TYPED_TRANSFER_COLUMNS, format_held_query()),
        ("pawl_invalid_credits", TYPED_TRANSFER_COLUMNS, invalid_query),
        ("pawl_pending_deposits", pending::VIEW_COLUMNS, pending::format_view_query()),
    ] {
        let query = database.prepare_view(name, columns, &query)?;
        create_relation(database, "VIEW", name, &format!("AS {query}"))?;
    }
    for table in TRANSFER_TABLES {
        let (key_index, recipient_index) =
            (format!("{table}_output"), format!("{table}_recipient"));
        match (database.has_relation(&key_index)?, has_indexes || table != CREDITS_TABLE) {
            (false, true) => {
                let key = format!("ON {table} (transaction_hash, output_index)");
                create_relation(database, "UNIQUE INDEX", &key_index, &key)
                    .context("if a key has two rows, restore a backup into an empty database")?;
                let recipient = format!("ON {table} (recipient, id)");
                create_relation(database, "INDEX", &recipient_index, &recipient)?;
            }
            (true, false) => database.execute_statement(&format!(
                "DROP INDEX {key_index}; DROP INDEX IF EXISTS {recipient_index}"
            ))?,
            _ => {}
        }
    }
    Ok(())
}
