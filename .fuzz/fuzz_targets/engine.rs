#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    pawl_fuzz::run_session(bytes);
});
