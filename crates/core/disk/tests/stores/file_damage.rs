//! Damages the files of a directory as failing media do. The node's tests include this file too.

use std::{collections::BTreeMap, fs, path::Path};

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    FlippedBit,
    ZeroedPage,
    /// The page of an earlier version of the file, or of a deleted file of its kind.
    StalePage,
    StaleFile,
    TruncatedFile,
    DeletedFile,
}

impl Damage {
    pub const ALL: [Self; 6] = [
        Self::FlippedBit,
        Self::ZeroedPage,
        Self::StalePage,
        Self::StaleFile,
        Self::TruncatedFile,
        Self::DeletedFile,
    ];
}

/// The files of a directory, by name.
#[derive(Clone, PartialEq)]
pub struct DirectoryImage(pub BTreeMap<String, Vec<u8>>);

impl DirectoryImage {
    pub fn read_files(directory: &Path) -> Self {
        let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
        let files = entries.map(|entry| {
            (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())
        });
        Self(files.collect())
    }

    /// Replaces the content of `directory`.
    pub fn write_files(&self, directory: &Path) {
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir(directory).unwrap();
        for (name, bytes) in &self.0 {
            fs::write(directory.join(name), bytes).unwrap();
        }
    }

    /// Returns a copy that differs by one instance of `damage`, and where that is.
    pub fn apply_damage(
        &self,
        damage: Damage,
        earlier_images: &[Self],
        rng: &mut StdRng,
    ) -> (Self, String) {
        let files = Vec::from_iter(self.0.iter().filter(|(_, bytes)| !bytes.is_empty()));
        loop {
            // The square root gives small files a share.
            let (name, original) =
                *files.choose_weighted(rng, |(_, bytes)| bytes.len().isqrt()).unwrap();
            let has_same_kind = |(other, _): &(&String, _)| {
                Path::new(other).extension() == Path::new(name).extension()
            };
            let earlier_files = Vec::from_iter(
                earlier_images.iter().flat_map(|image| &image.0).filter(has_same_kind),
            );
            let earlier_bytes = earlier_files.choose(rng).map_or(original, |(_, bytes)| bytes);
            let offset = rng.random_range(0..original.len());
            let (mut bytes, page_start) = (original.clone(), offset - offset % PAGE_BYTES);
            let page = bytes.iter_mut().skip(page_start).take(PAGE_BYTES);
            match damage {
                Damage::ZeroedPage => page.for_each(|byte| *byte = 0),
                Damage::StalePage => page
                    .zip(earlier_bytes.iter().skip(page_start))
                    .for_each(|(byte, stale)| *byte = *stale),
                Damage::FlippedBit => bytes[offset] ^= 1 << rng.random_range(0..8),
                Damage::StaleFile => bytes.clone_from(earlier_bytes),
                Damage::TruncatedFile => bytes.truncate(offset),
                Damage::DeletedFile => bytes.clear(),
            }
            if bytes != *original {
                let mut image = self.clone();
                match damage {
                    Damage::DeletedFile => image.0.remove(name),
                    _ => image.0.insert(name.clone(), bytes),
                };
                return (image, format!("{damage:?} in {name} at offset {offset}"));
            }
        }
    }
}

/// Returns `PAWL_DAMAGE_TRIAL_COUNT`, or `default_count` if that is not set.
pub fn get_trial_count(default_count: usize) -> usize {
    std::env::var("PAWL_DAMAGE_TRIAL_COUNT").map_or(default_count, |count| count.parse().unwrap())
}
