//! Reads the JSON files that users supply.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

/// Reads a UTF-8 file, without the byte order mark that some editors write.
pub(crate) fn read_text_file(path: &Path) -> std::io::Result<String> {
    let mut text = fs::read_to_string(path)?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Parses the file at `path`. An error names the file and the field.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || {
        let text = read_text_file(path)?;
        let mut deserializer = serde_json::Deserializer::from_str(&text);
        let value = serde_path_to_error::deserialize(&mut deserializer)?;
        deserializer.end()?;
        anyhow::Ok(value)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
