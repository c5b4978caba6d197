//! Certificate compression with zlib (RFC 8879).
//!
//! rustls's own `zlib` feature would turn it on in every other TLS configuration of an app too.

use miniz_oxide::{deflate, inflate};
use rustls::CertificateCompressionAlgorithm;
use rustls::compress::{
    CertCompressor, CertDecompressor, CompressionFailed, CompressionLevel, DecompressionFailed,
};

#[derive(Debug)]
pub(super) struct Zlib;

impl CertCompressor for Zlib {
    /// rustls keeps the result for each chain.
    fn compress(&self, input: Vec<u8>, _: CompressionLevel) -> Result<Vec<u8>, CompressionFailed> {
        Ok(deflate::compress_to_vec_zlib(&input, deflate::CompressionLevel::BestCompression as u8))
    }

    fn algorithm(&self) -> CertificateCompressionAlgorithm {
        CertificateCompressionAlgorithm::Zlib
    }
}

impl CertDecompressor for Zlib {
    /// `output` has the length that the peer has stated, which rustls holds to 64 KiB.
    fn decompress(&self, input: &[u8], output: &mut [u8]) -> Result<(), DecompressionFailed> {
        match inflate::decompress_slice_iter_to_slice(output, std::iter::once(input), true, false) {
            Ok(length) if length == output.len() => Ok(()),
            Ok(_) | Err(_) => Err(DecompressionFailed),
        }
    }

    fn algorithm(&self) -> CertificateCompressionAlgorithm {
        CertificateCompressionAlgorithm::Zlib
    }
}
