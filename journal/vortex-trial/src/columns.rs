//! The columns on which both sets of encodings were tried: one segment of sale lines.

pub const ROWS: usize = 256 << 10;

fn noise(row: usize, salt: u64) -> u64 {
    let mixed = (row as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ salt;
    let mixed = (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ mixed >> 29) >> 8
}

pub fn integers() -> Vec<(&'static str, Vec<i64>)> {
    let mut receipt = 0;
    let receipts = Vec::from_iter((0..ROWS).map(|row| {
        receipt += usize::from(noise(row, 1) % 8 == 0) * (1 + noise(row, 2) as usize % 6);
        receipt
    }));
    let of = |value: &dyn Fn(usize) -> u64| (0..ROWS).map(|row| value(row) as i64).collect();
    vec![
        ("receipt", of(&|row| 9_000_000_000 + receipts[row] as u64)),
        ("customer", of(&|row| noise(receipts[row], 3) % 20_000_000)),
        ("product", of(&|row| noise(row, 4) % 50_000)),
        ("quantity", of(&|row| 1 + noise(row, 5) % 5)),
        ("amount", of(&|row| (1 + noise(row, 5) % 5) * (49 + noise(row, 4) % 2000))),
        ("sold at", of(&|row| (1_800_000_000 + noise(row, 6) % 50_000) * 1_000_000)),
    ]
}

pub fn texts() -> Vec<(&'static str, Vec<String>)> {
    const WORDS: &str = "ripe bruised returned late gift wrapped customer asked for a smaller \
        pack price checked by the manager shelf label missing coupon refused weighed twice";
    let words = Vec::from_iter(WORDS.split_whitespace());
    let word = |row, salt| words[noise(row, salt) as usize % words.len()];
    let note = |row| Vec::from_iter((0..3 + noise(row, 7) % 5).map(|nth| word(row, 10 + nth)));
    let tender = |row| ["cash", "card", "voucher", "mobile"][noise(row, 8) as usize % 4].into();
    vec![
        ("tender", (0..ROWS).map(tender).collect()),
        ("note", (0..ROWS).map(|row| note(row).join(" ")).collect()),
    ]
}

/// The least of nine timings, in nanoseconds for each of `count` things.
pub fn time<T>(count: usize, mut work: impl FnMut() -> T) -> f64 {
    let once = |_| {
        let started = std::time::Instant::now();
        std::hint::black_box(work());
        started.elapsed().as_nanos()
    };
    (0..9).map(once).min().unwrap() as f64 / count as f64
}
