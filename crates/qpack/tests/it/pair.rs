//! An encoder and a decoder whose streams a test moves by hand.

use larkwire_qpack::{Decoder, Encoder, Error, Field, Hints, Limits, StreamId};

pub(crate) struct Pair {
    pub(crate) encoder: Encoder,
    pub(crate) decoder: Decoder,
    /// Encoder-stream bytes that the decoder has not been given yet.
    pub(crate) inserts: Vec<u8>,
    next_stream: u64,
}

pub(crate) fn limits(compact: bool) -> Limits {
    Limits { compact, ..Limits::default() }
}

/// Decodes a block that must not be blocked.
pub(crate) fn decode(decoder: &mut Decoder, stream: u64, block: &[u8]) -> Result<Vec<Field>, Error> {
    let section = decoder.begin(StreamId(stream), block)?.expect("the block has a whole prefix");
    assert!(decoder.is_ready(&section), "the block is blocked");
    decoder.decode(section, block)
}

pub(crate) fn feedback(decoder: &mut Decoder) -> Vec<u8> {
    let mut bytes = Vec::new();
    decoder.take_instructions(&mut bytes);
    bytes
}

impl Pair {
    pub(crate) fn new(limits: Limits) -> Self {
        Self::with_encoder(Encoder::new(limits.table_bytes), limits)
    }

    pub(crate) fn with_encoder(mut encoder: Encoder, limits: Limits) -> Self {
        encoder.set_peer_limits(limits);
        Self { encoder, decoder: Decoder::new(limits), inserts: Vec::new(), next_stream: 0 }
    }

    /// Encodes a list on a new stream, and delivers nothing.
    pub(crate) fn encode(&mut self, fields: &[Field]) -> (u64, Vec<u8>) {
        let mut block = Vec::new();
        self.next_stream += 4;
        self.encoder.encode(
            StreamId(self.next_stream),
            fields,
            Hints::default(),
            &mut block,
            &mut self.inserts,
        );
        (self.next_stream, block)
    }

    /// Delivers the encoder stream, then the decoder stream.
    pub(crate) fn exchange(&mut self) {
        self.decoder.on_encoder_stream(&std::mem::take(&mut self.inserts)).unwrap();
        self.encoder.on_decoder_stream(&feedback(&mut self.decoder)).unwrap();
    }

    /// Takes a list all the way there and back, and returns the size of its block and inserts.
    pub(crate) fn send(&mut self, fields: &[Field]) -> usize {
        let (stream, block) = self.encode(fields);
        let size = block.len() + self.inserts.len();
        self.exchange();
        assert_eq!(decode(&mut self.decoder, stream, &block).unwrap(), as_decoded(fields));
        self.exchange();
        size
    }
}

/// The list as its receiver sees it: of the sensitivities, only never-index travels.
pub(crate) fn as_decoded(fields: &[Field]) -> Vec<Field> {
    let decoded = |field: &Field| match field.sensitivity {
        larkwire_qpack::Sensitivity::Sensitive => Field::new(field.name.clone(), field.value.clone()),
        _ => field.clone(),
    };
    fields.iter().map(decoded).collect()
}
