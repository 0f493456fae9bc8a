//! Runs the target named in `FUZZ_TARGET` under libFuzzer, or writes its seeds if `FUZZ_SEEDS`
//! names a directory.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use understudy_fuzz::{TARGETS, Target, keep_files_in};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target")
});

fn prepare() {
    keep_files_in(&std::env::temp_dir().join(format!("understudy-fuzz-{}", TARGET.name)));
    let Some(directory) = std::env::var_os("FUZZ_SEEDS") else { return };
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        std::fs::write(Path::new(&directory).join(format!("seed-{number}")), seed)
            .expect("it is writable");
    }
    std::process::exit(0);
}

libfuzzer_sys::fuzz_target!(init: prepare(), |bytes: &[u8]| (TARGET.run)(bytes));
