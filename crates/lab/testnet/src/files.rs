//! Reading and writing text, JSON and JSON Lines, with errors that name the file.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use pawl_text_file::open_text_file;
use serde::{Serialize, de::DeserializeOwned};

pub fn read_text(path: &Path) -> Result<String> {
    let text = open_text_file(path).and_then(io::read_to_string);
    text.with_context(|| format!("cannot read {}", path.display()))
}

pub fn write_bytes(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("invalid {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_bytes(path, serde_json::to_string_pretty(value)? + "\n")
}

/// Appends `value` and a newline to `output`.
pub fn write_json_line(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    Ok(output.write_all(b"\n")?)
}

pub fn create_file(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(BufWriter::new(file))
}

/// Removes a directory with its contents, if it exists.
pub fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Replaces `destination` by a durable copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    remove_directory(destination)?;
    let copy = || {
        pawl_disk::create_private_directory(destination)?;
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            let path = destination.join(entry.file_name());
            if entry.file_type()?.is_dir() {
                copy_directory(&entry.path(), &path)?;
            } else {
                fs::copy(entry.path(), &path)?;
                File::open(path)?.sync_all()?;
            }
        }
        anyhow::Ok(pawl_disk::sync_directory(destination)?)
    };
    copy().with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

/// Returns the total length of the files in a directory that may be in use.
pub fn measure_directory(path: &Path) -> Result<u64> {
    let entries = fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))?;
    Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}
