//! Times Vortex's compressor. See `journal/segment-encodings.md`.

mod columns;

use columns::{ROWS, time};
use vortex_array::arrays::{PrimitiveArray, VarBinViewArray};
use vortex_array::{ArrayRef, Canonical, IntoArray, VortexSessionExecute, array_session};
use vortex_btrblocks::BtrBlocksCompressorBuilder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    for rows in [8 << 10, ROWS] {
        println!("blocks of {rows}: bytes, and ns to write, to decode and to get one value");
        for (name, values) in columns::integers() {
            let array = |it: &[i64]| PrimitiveArray::from_iter(it.iter().copied()).into_array();
            measure(name, values.chunks(rows).map(array).collect());
        }
        for (name, values) in columns::texts() {
            let array = |it: &[String]| VarBinViewArray::from_iter_str(it).into_array();
            measure(name, values.chunks(rows).map(array).collect());
        }
    }
}

fn measure(name: &str, blocks: Vec<ArrayRef>) {
    let session = array_session();
    let compressor = BtrBlocksCompressorBuilder::from_session(&session).unrestricted().build();
    let (context, mut stored) = (&mut session.create_execution_ctx(), Vec::new());
    let write = time(ROWS, || {
        stored = Vec::from_iter(blocks.iter().map(|it| compressor.compress(it, context).unwrap()))
    });
    let decode = time(ROWS, || {
        stored.iter().for_each(|it| drop(it.clone().execute::<Canonical>(context).unwrap()))
    });
    let get = time(stored.len(), || {
        stored.iter().for_each(|it| drop(it.execute_scalar(5000, context).unwrap()))
    });
    let bytes = stored.iter().map(|it| it.nbytes()).sum::<u64>() as f64 / ROWS as f64;
    println!("{name:10} {bytes:6.2} {write:7.2} {decode:6.2} {get:7.0}");
}
