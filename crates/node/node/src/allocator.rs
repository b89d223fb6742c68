//! Settings of glibc's allocator.

const MMAP_THRESHOLD_BYTES: i32 = 256 << 10;
/// Each thread's arena can keep this much, which `malloc_trim` does not return.
const TRIM_THRESHOLD_BYTES: i32 = 128 << 10;

/// Makes freed large allocations return to the operating system. By default glibc raises both
/// thresholds as such allocations are freed, so that the genesis and old memtables stay resident.
#[allow(unsafe_code)]
pub(crate) fn set_allocator_thresholds() {
    // SAFETY: `mallopt` takes no pointer, and changes these settings under the allocator's lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
    }
}
