//! The heights at which the committee defends. Rule I4.

use pawl_certificate::{Certificate, Checkpoint, DefenseParameters, DefenseWindow, Hash};
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};

/// Key of the newest window as of the newest executed checkpoint.
const WINDOW_KEY: &[u8] = b"inclusion/window";
const SCAN_PAGE_LENGTH: u64 = 1024;

/// Returns whether the checkpoint at `height` may name a new required block without new evidence.
pub fn is_defending(window: Option<DefenseWindow>, height: u64) -> bool {
    window.is_some_and(|window| height <= window.last_height)
}

/// Returns the newest window as of a child of `parent` with `required_block`, given `window` as of `parent`.
pub fn compute_window(
    window: Option<DefenseWindow>,
    parent: &Checkpoint,
    required_block: Option<Hash>,
    parameters: &DefenseParameters,
) -> Option<DefenseWindow> {
    let height = parent.height + 1;
    if required_block.is_none()
        || required_block == parent.required_block
        || is_defending(window, height)
    {
        return window;
    }
    let max_length = u64::from(parameters.max_window_heights);
    let length = match window.filter(|previous| height - previous.last_height <= max_length) {
        Some(previous) => (2 * (previous.last_height + 1 - previous.first_height)).min(max_length),
        None => parameters.initial_window_heights.into(),
    };
    Some(DefenseWindow { first_height: height, last_height: height + length - 1 })
}

pub fn save_window(window: Option<DefenseWindow>, batch: &mut Batch) {
    batch.put(Table::Metadata, WINDOW_KEY, &window);
}

/// Returns the newest window as of the `executed` checkpoint. A store that lacks it is of version 1,
/// and its certificates are read once.
pub fn load_window(store: &dyn Store, executed: &Checkpoint) -> StoreResult<Option<DefenseWindow>> {
    if let Some(window) = store.load(Table::Metadata, WINDOW_KEY)? {
        return Ok(window);
    }
    let (mut window, mut parent) =
        (None, Checkpoint::create_genesis(executed.chain_id, Hash::ZERO));
    for first_height in (1..=executed.height).step_by(SCAN_PAGE_LENGTH as usize) {
        let length = (executed.height + 1 - first_height).min(SCAN_PAGE_LENGTH) as usize;
        for (key, bytes) in store.scan(Table::Certificates, &first_height.to_be_bytes(), length)? {
            let Certificate { checkpoint, .. } = decode_value(Table::Certificates, &key, &bytes)?;
            window = compute_window(
                window,
                &parent,
                checkpoint.required_block,
                &DefenseParameters::VERSION_1,
            );
            parent = checkpoint;
        }
    }
    let mut batch = Batch::default();
    save_window(window, &mut batch);
    store.write(batch)?;
    Ok(window)
}
