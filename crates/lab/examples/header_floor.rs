//! The least that any RFC 9204 encoder could send for the requests of workload files.
//!
//!     cargo run -p larkwire-lab --example header_floor -- FILE...
//!
//! It is given an endless table, no loss, and instant acknowledgements. A request still costs a prefix of two bytes, a
//! byte for each line, and each value that its connection has not yet carried: QPACK can repeat only a whole value, and
//! an insert spells it just as a literal does. Names are free, and a cookie may be cut into crumbs (RFC 9114 section 4.2.1).

use std::collections::HashSet;
use std::path::PathBuf;

use larkwire_lab::workload::Workload;
use larkwire_qpack::policy::StaticIndex;
use larkwire_qpack::{Encoder, Field, Hints, StreamId};

const PREFIX_BYTES: usize = 2;

fn main() -> anyhow::Result<()> {
    for path in std::env::args_os().skip(1).map(PathBuf::from) {
        let workload = Workload::read(&path)?;
        let (mut floors, mut raws) = (Vec::new(), Vec::new());
        for phone in workload.phones() {
            let mut carried = HashSet::new();
            for fields in workload.requests(phone).map(|request| request.fields()) {
                floors.push(PREFIX_BYTES + fields.iter().map(|it| floor(it, &mut carried)).sum::<usize>());
                raws.push(fields.iter().map(|it| it.name.len() + it.value.len()).sum::<usize>());
            }
        }
        anyhow::ensure!(!raws.is_empty(), "{} has no requests", path.display());
        let over = floors.iter().zip(&raws).filter(|&(floor, raw)| 10 * floor >= *raw).count();
        let share = 100.0 * over as f64 / raws.len() as f64;
        let (floor, raw) = (median(floors), median(raws));
        let percent = 100.0 * floor as f64 / raw as f64;
        println!(
            "{}: a median of {floor} of {raw} bytes ({percent:.1}%); {share:.0}% of requests need a tenth",
            path.display()
        );
    }
    Ok(())
}

fn floor(field: &Field, carried: &mut HashSet<(Vec<u8>, Vec<u8>)>) -> usize {
    if StaticIndex::with_name(&field.name).iter().any(|index| index.value() == field.value) {
        return 1;
    }
    let pieces = field.value.split(|&byte| byte == b';' && field.name == "cookie").map(<[u8]>::trim_ascii);
    let new = pieces.filter(|piece| carried.insert((field.name.to_vec(), piece.to_vec())));
    1 + new.map(literal_bytes).sum::<usize>()
}

/// With its length, in Huffman's code if that is shorter.
fn literal_bytes(value: &[u8]) -> usize {
    // A block of one line, whose name is a static one that takes a byte.
    let (line, mut block) = (Field::new(":authority", value.to_vec()), Vec::new());
    Encoder::new(0).encode(StreamId(0), &[line], Hints::default(), &mut block, &mut Vec::new());
    block.len() - PREFIX_BYTES - 1
}

fn median(mut values: Vec<usize>) -> usize {
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}
