//! The exchange of RFC 9204 appendix B, and input that the RFC calls an error.

use larkwire_qpack::{Decoder, Encoder, Error, Fault, Field, Limits, StreamId};

use crate::pair::{decode, feedback};

fn decoder() -> Decoder {
    Decoder::new(Limits { table_bytes: 220, ..Limits::default() })
}

#[test]
fn the_decoder_follows_the_appendix() {
    let mut decoder = decoder();
    assert_eq!(
        decode(&mut decoder, 0, b"\x00\x00\x51\x0b/index.html").unwrap(),
        [Field::new(":path", "/index.html")]
    );

    decoder.on_encoder_stream(b"\x3f\xbd\x01\xc0\x0fwww.example.com\xc1\x0c/sample/path").unwrap();
    let authority = Field::new(":authority", "www.example.com");
    assert_eq!(
        decode(&mut decoder, 4, b"\x03\x81\x10\x11").unwrap(),
        [authority.clone(), Field::new(":path", "/sample/path")]
    );
    assert_eq!(feedback(&mut decoder), [0x84]);

    decoder.on_encoder_stream(b"\x4acustom-key\x0ccustom-value").unwrap();
    assert_eq!(feedback(&mut decoder), [0x01]);

    let block = b"\x05\x00\x80\xc1\x81";
    let section = decoder.begin(StreamId(8), block).unwrap().unwrap();
    assert!(!decoder.is_ready(&section));
    decoder.cancel(StreamId(8));
    assert_eq!(feedback(&mut decoder), [0x48]);

    decoder.on_encoder_stream(b"\x02").unwrap();
    let expected = [authority, Field::new(":path", "/"), Field::new("custom-key", "custom-value")];
    assert_eq!(decode(&mut decoder, 12, block).unwrap(), expected);

    decoder.on_encoder_stream(b"\x81\x0dcustom-value2").unwrap();
    assert_eq!(
        decode(&mut decoder, 16, b"\x06\x00\x80").unwrap(),
        [Field::new("custom-key", "custom-value2")]
    );
    assert_eq!(decode(&mut decoder, 20, b"\x06\x00\x84"), Err(Error::Block(Fault::NoSuchEntry)));
}

#[test]
fn bad_encoder_instructions_are_encoder_stream_errors() {
    let cases: [(&[u8], Fault); 7] = [
        (b"\x41a\x01b", Fault::EntryTooLarge), // before any capacity is set
        (b"\x3f\xbe\x01", Fault::CapacityTooLarge),
        (b"\x3f\xbd\x01\x00", Fault::NoSuchEntry),
        (b"\x3f\xbd\x01\xff\x24\x00", Fault::NoSuchEntry),
        (b"\x3f\xbd\x01\xc0\x7f\xff\xff\x7f", Fault::EntryTooLarge), // without waiting for the value
        (b"\x3f\xbd\x01\xc0\x81\x00", Fault::BadHuffman),
        (b"\x3f\xff\xff\xff\xff\xff\xff\xff\xff\xff", Fault::IntegerTooLarge),
    ];
    for (bytes, fault) in cases {
        assert_eq!(decoder().on_encoder_stream(bytes), Err(Error::EncoderStream(fault)), "{bytes:x?}");
    }
}

#[test]
fn bad_blocks_are_decompression_failures() {
    let cases: [(&[u8], Fault); 6] = [
        (b"\x0d\x00", Fault::BadInsertCount),
        (b"\x02\x81", Fault::NegativeBase),
        (b"\x00\x00\xff\x24", Fault::NoSuchEntry),
        (b"\x02\x00\x10", Fault::NoSuchEntry), // in the table, but past the block's count
        (b"\x00\x01\x80", Fault::NoSuchEntry),
        (b"\x00\x00\x51\x05/a", Fault::Truncated),
    ];
    for (block, fault) in cases {
        let mut decoder = decoder();
        decoder.on_encoder_stream(b"\x3f\xbd\x01\x41a\x01b\x41c\x01d").unwrap();
        assert_eq!(decode(&mut decoder, 0, block), Err(Error::Block(fault)), "{block:x?}");
    }
}

#[test]
fn bad_decoder_instructions_are_decoder_stream_errors() {
    for (byte, fault) in
        [(0x84, Fault::UnexpectedAcknowledgment), (0x00, Fault::BadIncrement), (0x01, Fault::BadIncrement)]
    {
        assert_eq!(Encoder::new(4096).on_decoder_stream(&[byte]), Err(Error::DecoderStream(fault)));
    }
}
