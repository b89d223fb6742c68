//! Intercepts this process's syncs, and builds the states in which a power loss may leave a directory.
//!
//! A sector, file length or directory operation that no sync has covered is kept or lost at random.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::c_int,
    fs::{self, File},
    mem,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::{TempDir, tempdir};

const SECTOR_BYTES: usize = 512;

static DISKS: Mutex<BTreeMap<PathBuf, Arc<Mutex<DiskState>>>> = Mutex::new(BTreeMap::new());

type Inode = u64;
type Files = BTreeMap<String, Vec<u8>>;

// SAFETY: both have the signatures of the C library's functions, which they replace in this program.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap();
    let disk = path.ancestors().take(2).find_map(|path| DISKS.lock().get(path).cloned());
    if let Some(disk) = disk {
        disk.lock().record_sync(File::open(link).unwrap());
    }
    0
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

/// What a power loss leaves.
#[derive(Clone, Default)]
pub struct CrashImage {
    pub files: Files,
    /// The last value passed to [`TracedDisk::acknowledge_writes`] before the loss.
    pub acknowledged_count: usize,
}

impl CrashImage {
    pub fn create_directory(&self) -> TempDir {
        let directory = tempdir().unwrap();
        for (name, bytes) in &self.files {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        directory
    }
}

fn read_content(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    let length = file.read_at(&mut bytes, 0).unwrap();
    bytes.truncate(length);
    bytes
}

struct DiskState {
    path: PathBuf,
    /// Each file that was seen, and its durable content. The handle prevents a reuse of the inode.
    files: BTreeMap<Inode, (File, Vec<u8>)>,
    durable_entries: BTreeMap<String, Inode>,
    acknowledged_count: usize,
    images: Vec<CrashImage>,
    rng: StdRng,
}

impl DiskState {
    fn register_file(&mut self, file: File) -> Inode {
        let inode = file.metadata().unwrap().ino();
        self.files.entry(inode).or_insert((file, Vec::new()));
        inode
    }

    fn list_entries(&mut self) -> BTreeMap<String, Inode> {
        let entries = fs::read_dir(&self.path).unwrap().map(Result::unwrap);
        // Another thread may delete a file meanwhile.
        let open_entry = |entry: fs::DirEntry| {
            let inode = self.register_file(File::open(entry.path()).ok()?);
            Some((entry.file_name().into_string().unwrap(), inode))
        };
        entries.filter_map(open_entry).collect()
    }

    fn record_sync(&mut self, file: File) {
        self.capture_image();
        if file.metadata().unwrap().is_dir() {
            self.durable_entries = self.list_entries();
        } else {
            let inode = self.register_file(file);
            let (file, durable) = self.files.get_mut(&inode).unwrap();
            *durable = read_content(file);
        }
    }

    fn capture_image(&mut self) {
        let entries = self.list_entries();
        // One choice per inode makes a rename atomic.
        let updated_inodes =
            BTreeSet::from_iter(self.files.keys().copied().filter(|_| self.rng.random()));
        let mut files = Files::new();
        for name in BTreeSet::from_iter(entries.keys().chain(self.durable_entries.keys())) {
            let (current, durable) = (entries.get(name), self.durable_entries.get(name));
            let is_updated = updated_inodes.contains(current.or(durable).unwrap());
            if let Some(inode) = if is_updated { current } else { durable } {
                let (file, durable) = &self.files[inode];
                files.insert(name.clone(), mix_sectors(durable, read_content(file), &mut self.rng));
            }
        }
        self.images.push(CrashImage { files, acknowledged_count: self.acknowledged_count });
    }
}

/// Returns `durable` with a random subset of the changes that lead to `current`.
fn mix_sectors(durable: &[u8], current: Vec<u8>, rng: &mut StdRng) -> Vec<u8> {
    let keep_probability = *[0.0, 0.5, 0.9, 1.0].choose(rng).unwrap();
    let mut bytes = durable.to_vec();
    if rng.random_bool(keep_probability) {
        bytes.resize(current.len(), 0);
    }
    for (sector, written) in bytes.chunks_mut(SECTOR_BYTES).zip(current.chunks(SECTOR_BYTES)) {
        if rng.random_bool(keep_probability) {
            sector.iter_mut().zip(written).for_each(|(byte, written)| *byte = *written);
        }
    }
    bytes
}

/// A directory of which an image is captured before each sync and after each acknowledgement.
pub struct TracedDisk {
    directory: TempDir,
    state: Arc<Mutex<DiskState>>,
}

impl TracedDisk {
    /// Starts with the durable content `image`.
    pub fn new(image: &CrashImage, seed: u64) -> Self {
        let directory = image.create_directory();
        let mut state = DiskState {
            path: directory.path().canonicalize().unwrap(),
            files: BTreeMap::new(),
            durable_entries: BTreeMap::new(),
            acknowledged_count: image.acknowledged_count,
            images: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        state.durable_entries = state.list_entries();
        state.files.values_mut().for_each(|(file, durable)| *durable = read_content(file));
        let (path, state) = (state.path.clone(), Arc::new(Mutex::new(state)));
        DISKS.lock().insert(path, state.clone());
        Self { directory, state }
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Declares that every later image must hold the first `count` writes.
    pub fn acknowledge_writes(&self, count: usize) {
        let mut state = self.state.lock();
        state.acknowledged_count = count;
        state.capture_image();
    }

    pub fn take_images(self) -> Vec<CrashImage> {
        let mut state = self.state.lock();
        DISKS.lock().remove(&state.path);
        mem::take(&mut state.images)
    }
}
