//! ls-qpack through its C API, with every buffer made beforehand and reused.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use larkwire_qpack::{Field, Limits};
use ls_qpack_sys::*;

use crate::link::Message;

const BUFFER_BYTES: usize = 1 << 15;

/// The size of each block with its inserts, under instant acknowledgement.
pub(crate) fn sizes(messages: &[Message], limits: Limits) -> Vec<usize> {
    let (mut encoder, mut decoder) = (Encoder::new(limits), Decoder::new(limits));
    let (mut block, mut inserts, mut feedback) = (Vec::new(), Vec::new(), Vec::new());
    let size = |(stream, message): (u64, &Message)| {
        encoder.encode(stream, &List::new(&message.fields), &mut block, &mut inserts);
        decoder.decode(stream, &block, &inserts, &mut feedback);
        encoder.on_decoder_stream(&feedback);
        block.len() + inserts.len()
    };
    (0..).step_by(4).zip(messages).map(size).collect()
}

/// A header list in ls-qpack's own form.
pub(crate) struct List {
    pub(crate) text: Vec<u8>,
    lengths: Vec<(u16, u16)>,
}

impl List {
    pub(crate) fn new(fields: &[Field]) -> Self {
        Self {
            text: fields.iter().flat_map(|field| [&field.name[..], &field.value].concat()).collect(),
            lengths: fields.iter().map(|field| (field.name.len() as u16, field.value.len() as u16)).collect(),
        }
    }
}

pub(crate) struct Encoder {
    state: Box<lsqpack_enc>,
    lines: Vec<u8>,
    inserts: Vec<u8>,
    /// The Set Dynamic Table Capacity instruction, until it is sent.
    opening: usize,
}

impl Encoder {
    pub(crate) fn new(limits: Limits) -> Self {
        let (lines, inserts) = (vec![0; BUFFER_BYTES], vec![0; BUFFER_BYTES]);
        let mut this = Self { state: Box::default(), lines, inserts, opening: BUFFER_BYTES };
        let (table, blocked) = (limits.table_bytes as u32, limits.blocked_streams as u32);
        let (state, buffer) = (&mut *this.state, this.inserts.as_mut_ptr());
        // SAFETY: the state is boxed, so it stays put, and the buffer has the stated size.
        assert_eq!(
            unsafe {
                lsqpack_enc_init(state, null_mut(), table, table, blocked, 0, buffer, &mut this.opening)
            },
            0
        );
        this
    }

    /// Replaces `block` and `inserts`.
    pub(crate) fn encode(&mut self, stream: u64, list: &List, block: &mut Vec<u8>, inserts: &mut Vec<u8>) {
        let (mut offset, mut lines_end, mut inserts_end) = (0, 0, std::mem::take(&mut self.opening));
        let mut prefix = [0; 32];
        // SAFETY: each pointer goes with the length that is left behind it, and the text is only read.
        let prefix_len = unsafe {
            assert_eq!(lsqpack_enc_start_header(&mut *self.state, stream, 0), 0);
            for &(name_len, val_len) in &list.lengths {
                let buf = list.text[offset..].as_ptr().cast_mut().cast();
                let header = lsxpack_header {
                    buf,
                    name_len,
                    val_offset: name_len.into(),
                    val_len,
                    ..Default::default()
                };
                let (inserts, lines) = (&mut self.inserts[inserts_end..], &mut self.lines[lines_end..]);
                let (mut inserted, mut written) = (inserts.len(), lines.len());
                let (inserts, lines) = (inserts.as_mut_ptr(), lines.as_mut_ptr());
                assert_eq!(
                    lsqpack_enc_encode(
                        &mut *self.state,
                        inserts,
                        &mut inserted,
                        lines,
                        &mut written,
                        &header,
                        0
                    ),
                    0
                );
                offset += usize::from(name_len + val_len);
                (inserts_end, lines_end) = (inserts_end + inserted, lines_end + written);
            }
            lsqpack_enc_end_header(&mut *self.state, prefix.as_mut_ptr(), prefix.len(), null_mut())
        };
        prefix[..prefix_len as usize].clone_into(block);
        block.extend_from_slice(&self.lines[..lines_end]);
        self.inserts[..inserts_end].clone_into(inserts);
    }

    pub(crate) fn on_decoder_stream(&mut self, bytes: &[u8]) {
        // SAFETY: the pointer and length are one slice's.
        assert_eq!(unsafe { lsqpack_enc_decoder_in(&mut *self.state, bytes.as_ptr(), bytes.len()) }, 0);
    }
}

impl Drop for Encoder {
    fn drop(&mut self) {
        // SAFETY: `new` initialised the state.
        unsafe { lsqpack_enc_cleanup(&mut *self.state) }
    }
}

pub(crate) struct Decoder {
    state: Box<lsqpack_dec>,
    sink: Sink,
}

/// Decoded fields, laid end to end in one buffer: the cheapest way to take them.
struct Sink {
    header: lsxpack_header,
    text: Vec<u8>,
    end: usize,
}

static CALLBACKS: lsqpack_dec_hset_if = lsqpack_dec_hset_if {
    dhi_unblocked: None,
    dhi_prepare_decode: Some(prepare),
    dhi_process_header: Some(process),
};

impl Decoder {
    pub(crate) fn new(limits: Limits) -> Self {
        let mut state = Box::default();
        let (table, blocked) = (limits.table_bytes as u32, limits.blocked_streams as u32);
        // SAFETY: the state is boxed and the callbacks are static. Inserts come first, so nothing blocks.
        unsafe { lsqpack_dec_init(&mut *state, null_mut(), table, blocked, &CALLBACKS, 0) };
        Self { state, sink: Sink { header: Default::default(), text: vec![0; 2 * BUFFER_BYTES], end: 0 } }
    }

    /// Replaces `feedback`, and returns the names and values.
    pub(crate) fn decode(
        &mut self,
        stream: u64,
        block: &[u8],
        inserts: &[u8],
        feedback: &mut Vec<u8>,
    ) -> &[u8] {
        let (mut buffer, mut len) = ([0; 32], 16);
        self.sink.end = 0;
        // SAFETY: each pointer goes with its length, and the block is decoded before the call returns.
        let increment = unsafe {
            let (state, sink) = (&raw mut *self.state, (&raw mut self.sink).cast());
            assert!(inserts.is_empty() || lsqpack_dec_enc_in(state, inserts.as_ptr(), inserts.len()) == 0);
            let (size, ack) = (block.len(), buffer.as_mut_ptr());
            assert_eq!(
                lsqpack_dec_header_in(state, sink, stream, size, &mut block.as_ptr(), size, ack, &mut len),
                0
            );
            lsqpack_dec_write_ici(state, buffer[len..].as_mut_ptr(), 16)
        };
        buffer[..len + increment as usize].clone_into(feedback);
        &self.sink.text[..self.sink.end]
    }
}

impl Drop for Decoder {
    fn drop(&mut self) {
        // SAFETY: `new` initialised the state.
        unsafe { lsqpack_dec_cleanup(&mut *self.state) }
    }
}

unsafe extern "C" fn prepare(
    sink: *mut c_void,
    growing: *mut lsxpack_header,
    space: usize,
) -> *mut lsxpack_header {
    // SAFETY: `decode` passed a `Sink`, which nothing else uses during the call.
    let sink = unsafe { &mut *sink.cast::<Sink>() };
    let buf = sink.text[sink.end..][..space].as_mut_ptr().cast();
    if growing.is_null() {
        sink.header = lsxpack_header { buf, ..Default::default() };
    }
    sink.header.val_len = space as u16;
    &mut sink.header
}

unsafe extern "C" fn process(sink: *mut c_void, _: *mut lsxpack_header) -> c_int {
    // SAFETY: as in `prepare`.
    let sink = unsafe { &mut *sink.cast::<Sink>() };
    sink.end += usize::from(sink.header.name_len + sink.header.val_len);
    0
}
