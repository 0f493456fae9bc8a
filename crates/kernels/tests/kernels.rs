//! Each kernel beside the plainest way to its answer, on random input.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::compute::{SortColumn, lexsort_to_indices, nullif, take, take_arrays};
use datafusion_common::{NullEquality, Result, resources_err};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use understudy_kernels::{Arrival, Bitmaps, Found, KeyIndex, Runs};

/// The values that one key may have. The last two are equal if the flag is set, and no others.
fn domain(random: &mut StdRng) -> (ArrayRef, bool) {
    let count = [1, 3, 40, 3000][random.random_range(0..4)];
    let start = [0, -20, i64::MIN, i64::MAX - 3000][random.random_range(0..4)];
    let step = [1, 1, 7, 1 << 20, 1 << 45, 0x5555_5555_5555_5555, i64::MAX];
    let step = step[random.random_range(0..step.len())];
    let numbers = (0..count).map(|nth| start.wrapping_add(step.wrapping_mul(nth)));
    let values: ArrayRef = match random.random_range(0..9) {
        0 => Arc::new(Int16Array::from_iter_values((0..count).map(|it| (it * 21 - 32768) as i16))),
        1 => Arc::new(Date32Array::from_iter_values((0..count).map(|it| i32::MAX - it as i32))),
        2 | 3 => Arc::new(Int64Array::from_iter_values(numbers)),
        4 => Arc::new(TimestampMicrosecondArray::from_iter_values(numbers)),
        5 => {
            let beyond = [i128::from(start) + (1 << 64), i128::MIN, i128::MAX];
            Arc::new(Decimal128Array::from_iter_values(numbers.map(i128::from).chain(beyond)))
        }
        6 => {
            let text = |it: i64| format!("{}{it}", "a long beginning ".repeat(it as usize % 2));
            Arc::new(StringViewArray::from_iter_values((0..count).map(text)))
        }
        7 => Arc::new(BooleanArray::from(vec![false, true])),
        _ => return (Arc::new(Float64Array::from(vec![f64::NAN, 1.5, 0.0, -0.0])), true),
    };
    (values, false)
}

/// Skewed keys, and for each row the positions of its values in their domains.
fn rows(
    domains: &[(ArrayRef, bool)],
    null_shares: [f64; 4],
    random: &mut StdRng,
) -> (Vec<ArrayRef>, Vec<Vec<i64>>) {
    let count = [0, 1, 7, 300, 5000][random.random_range(0..5)];
    let (mut keys, mut rows) = (Vec::new(), vec![Vec::new(); count]);
    for (values, has_twins) in domains {
        let (power, reach) = (random.random_range(1..4), random.random_range(1..=values.len()));
        let null_share = null_shares[random.random_range(0..4)];
        let is_unique = random.random_bool(0.2);
        let pick = |row: usize| match is_unique {
            true => (row % values.len()) as u32,
            false => (random.random::<f64>().powi(power) * reach as f64) as u32,
        };
        let picks = UInt32Array::from_iter_values((0..count + 3).map(pick));
        let absent =
            BooleanArray::from_iter((0..count + 3).map(|_| random.random_bool(null_share)));
        let key = nullif(&take(values, &picks, None).unwrap(), &absent).unwrap().slice(3, count);
        let last = values.len() as i64 - 1 - i64::from(*has_twins);
        for (nth, row) in rows.iter_mut().enumerate() {
            row.push(if key.is_null(nth) { -1 } else { last.min(picks.value(nth + 3).into()) });
        }
        keys.push(key);
    }
    (keys, rows)
}

/// Whether an index may pack these values. Only a few of the decimals are too wide.
fn is_packed(values: &ArrayRef) -> bool {
    let (keys, nulls) = (vec![values.clone()], NullEquality::NullEqualsNothing);
    !KeyIndex::new(keys, nulls, Arrival::Ordered, &mut |_| Ok(())).unwrap().keeps_keys()
        || values.data_type().is_decimal()
}

/// The same rows in order, but perhaps for two that have changed places, or for a second ascent.
fn put_in_order(keys: &mut Vec<ArrayRef>, rows: &mut Vec<Vec<i64>>, random: &mut StdRng) {
    let columns = keys.iter().map(|key| SortColumn { values: key.clone(), options: None });
    let mut order = lexsort_to_indices(&Vec::from_iter(columns), None).unwrap().values().to_vec();
    let [one, other] = [(); 2].map(|()| random.random_range(0..rows.len().max(1)));
    match random.random_range(0..6) {
        0 if one != other => order.swap(one, other),
        1 if one > 0 => order.swap(one, one - 1),
        2 => order.rotate_left(one),
        _ => {}
    }
    *rows = order.iter().map(|&row| rows[row as usize].clone()).collect();
    *keys = take_arrays(keys, &UInt32Array::from(order), None).unwrap();
}

fn merge(index: &KeyIndex, keys: &[ArrayRef], rows: &[Vec<i64>]) -> Result<Option<Found>> {
    let (last, leading) = keys.split_last().unwrap();
    let runs = rows.chunk_by(|one, next| one[..leading.len()] == next[..leading.len()]);
    let mut total = 0;
    let ends = Vec::from_iter(runs.map(|run| {
        total += run.len() as u32;
        total
    }));
    let keys = take_arrays(leading, &UInt32Array::from_iter(ends.iter().map(|it| it - 1)), None)?;
    if rows.is_empty() { Ok(None) } else { index.merge(Runs { ends: &ends, keys: &keys }, last) }
}

#[test]
fn an_index_gives_just_the_pairs_with_equal_keys_in_order() -> Result<()> {
    let (mut packed, mut hashed, mut all_pairs) = (0, 0, 0);
    let (mut merged, mut searched) = (0, 0);
    for seed in 0..10_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let arrival = if seed < 3000 { Arrival::Unordered } else { Arrival::Ordered };
        let count = random.random_range(1..4);
        let domains = std::iter::repeat_with(|| domain(random));
        let suits = |(it, _): &(ArrayRef, _)| arrival == Arrival::Unordered || is_packed(it);
        let domains = Vec::from_iter(domains.filter(suits).take(count));
        let nulls_match = random.random_bool(0.4);
        let nulls = [NullEquality::NullEqualsNothing, NullEquality::NullEqualsNull];
        // Null in the last key rules out merging.
        let shares = if seed < 6000 { [0.0, 0.0, 0.2, 1.0] } else { [0.0, 0.0, 0.0, 0.2] };
        let ((mut ours, mut our_rows), (mut theirs, mut their_rows)) =
            (rows(&domains, shares, random), rows(&domains, shares, random));
        let (bits, mut reserved) = ([62, 62, 9][random.random_range(0..3)], 0);
        if arrival == Arrival::Ordered && random.random_bool(0.9) {
            put_in_order(&mut theirs, &mut their_rows, random);
            if random.random_bool(0.2) {
                put_in_order(&mut ours, &mut our_rows, random);
            }
        }
        let reserve = &mut |bytes| {
            reserved += bytes;
            Ok(())
        };
        let nulls = nulls[usize::from(nulls_match)];
        let index = KeyIndex::with_code_bits(ours, nulls, arrival, reserve, bits)?;
        if arrival == Arrival::Ordered && !index.is_sorted() {
            continue;
        }
        assert!(index.bytes() <= reserved + 16, "seed {seed}");
        *(if index.keeps_keys() { &mut hashed } else { &mut packed }) += 1;

        let mut lists = HashMap::<_, Vec<u32>>::new();
        for (row, key) in (0..).zip(&our_rows).filter(|(_, it)| nulls_match || !it.contains(&-1)) {
            lists.entry(key).or_default().push(row);
        }
        let matching = (0..).zip(&their_rows).filter_map(|(row, it)| Some((row, lists.get(it)?)));
        let mut found = index.find(&theirs)?;
        let has_matches = !found.rows().is_empty();
        match merge(&index, &theirs, &their_rows)? {
            Some(same) => {
                assert_eq!(same, found, "seed {seed}");
                merged += usize::from(has_matches && domains.len() > 1);
            }
            None => searched += usize::from(has_matches && index.is_sorted()),
        }
        assert!(found.rows().iter().copied().eq(matching.clone().map(|it| it.0)), "seed {seed}");

        let mut is_matched = vec![false; our_rows.len()];
        found.mark_matches(&index, &mut is_matched);
        let wanted = BTreeSet::from_iter(their_rows.iter().filter(|it| lists.contains_key(it)));
        assert!(our_rows.iter().map(|it| wanted.contains(it)).eq(is_matched), "seed {seed}");

        let mut expected = matching.flat_map(|(row, list)| list.iter().map(move |&it| (it, row)));
        let (most, mut given) = ([1, 5, 8192][random.random_range(0..3)], 0);
        while !found.rows().is_empty() && given < 30_000 {
            let [ours, theirs] = found.take_pairs(&index, most);
            assert!(ours.len() == most || found.rows().is_empty(), "seed {seed}");
            given += ours.len();
            let pairs = ours.into_iter().zip(theirs);
            assert!(pairs.eq(expected.by_ref().take(most)), "seed {seed}");
        }
        assert_eq!(found.rows().is_empty(), expected.next().is_none(), "seed {seed}");
        all_pairs += given;
    }
    assert!(packed > 300 && hashed > 300 && all_pairs > 1_000_000);
    assert!(merged > 50 && searched > 50, "{merged} merged, and {searched} searched");
    Ok(())
}

/// Short runs of narrow keys, which each side partly lacks, as a table's blocks have them.
#[test]
fn merging_finds_what_hashing_does() -> Result<()> {
    let mut merged = 0;
    for seed in 0..2000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (width, step) = (random.random_range(1..4), random.random_range(1..50));
        let mut side = |most: usize| {
            let ranges = Vec::from_iter((0..width).map(|_| {
                let start = random.random_range(-3..3);
                start..start + random.random_range(4..40)
            }));
            let count = random.random_range(1..most);
            let mut value = |it: &std::ops::Range<i64>| random.random_range(it.clone()) * 40 * step;
            let rows: Vec<Vec<i64>> =
                (0..count).map(|_| ranges.iter().map(&mut value).collect()).collect();
            let key = |nth: usize| Int32Array::from_iter(rows.iter().map(|it| it[nth] as i32));
            (Vec::from_iter((0..width).map(|nth| Arc::new(key(nth)) as ArrayRef)), rows)
        };
        let ((ours, _), (mut theirs, mut their_rows)) = (side(400), side(2000));
        put_in_order(&mut theirs, &mut their_rows, random);
        let nulls = NullEquality::NullEqualsNothing;
        let index = |arrival| KeyIndex::new(ours.clone(), nulls, arrival, &mut |_| Ok(()));
        let (hashed, sorted) = (index(Arrival::Unordered)?, index(Arrival::Ordered)?);
        let expected = hashed.find(&theirs)?.take_pairs(&hashed, usize::MAX);
        let by_merging = merge(&sorted, &theirs, &their_rows)?;
        merged += usize::from(by_merging.is_some() && !expected[0].is_empty());
        for mut found in by_merging.into_iter().chain([sorted.find(&theirs)?]) {
            assert_eq!(found.take_pairs(&sorted, usize::MAX), expected, "seed {seed}");
        }
    }
    assert!(merged > 500, "{merged}");
    Ok(())
}

#[test]
fn an_index_is_not_built_without_its_memory() {
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100));
    let refuse = &mut |_| resources_err!("there is none");
    let nulls = NullEquality::NullEqualsNothing;
    assert!(KeyIndex::new(vec![keys], nulls, Arrival::Unordered, refuse).is_err());
    let sparse: ArrayRef = Arc::new(Int64Array::from(vec![0, 1 << 20]));
    assert!(KeyIndex::new(vec![sparse], nulls, Arrival::Ordered, refuse).is_err());
}

#[test]
fn bitmaps_hold_just_the_values_that_were_added() {
    for seed in 0..600 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut bitmaps, mut expected) = (Bitmaps::default(), BTreeSet::new());
        let mut start: i64 = [0, -100, i64::MIN, i64::MAX - 50][random.random_range(0..4)];
        let width = [1, 200, 1 << 20, i64::MAX][random.random_range(0..4)];
        let step: i64 = [0, 70, 5000, 1 << 21][random.random_range(0..4)];
        for _ in 0..random.random_range(0..8) {
            // The range and the sets change, so that an array grows both ways and is outgrown.
            start = start.wrapping_add(random.random_range(-step..=step));
            let set_count = [1, 1, 3, 3, 5, 40, u32::MAX][random.random_range(0..7)];
            let (mut sets, mut values) = (Vec::new(), Vec::new());
            for _ in 0..[0, 1, 3000][random.random_range(0..3)] {
                let value = start.wrapping_add(random.random_range(0..width));
                for _ in 0..random.random_range(1..4) {
                    sets.push(random.random_range(0..set_count));
                    values.push(value);
                }
            }
            let valid = NullBuffer::from_iter(values.iter().map(|_| random.random_bool(0.6)));
            let nulls = random.random_bool(0.3).then_some(&valid);
            if random.random_bool(0.5) {
                bitmaps.add(&sets, &values, nulls);
            } else {
                let mut other = Bitmaps::default();
                other.add(&sets, &values, nulls);
                let mut words = other.into_words();
                if set_count < u32::MAX {
                    let ends = words.sort_by_set(set_count as usize);
                    let end = |set| words.sets.partition_point(|&it| it <= set);
                    assert!(words.sets.is_sorted() && (0..set_count).map(end).eq(ends));
                }
                bitmaps.add_words(&words);
            }
            let rows = (0..sets.len()).filter(|&row| nulls.is_none_or(|it| it.is_valid(row)));
            expected.extend(rows.map(|row| (sets[row], values[row])));
        }
        let (words, mut held) = (bitmaps.into_words(), Vec::new());
        for ((&set, &position), &bits) in words.sets.iter().zip(&words.positions).zip(&words.bits) {
            let ones = (0..64).filter(|bit| bits >> bit & 1 == 1);
            held.extend(ones.map(|bit| (set, 64 * position + bit)));
        }
        held.sort_unstable();
        assert_eq!(held, Vec::from_iter(expected), "seed {seed}");
    }
}
