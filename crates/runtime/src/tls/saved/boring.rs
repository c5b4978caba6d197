//! A client's handshake, through BoringSSL's interface for QUIC. No other file calls BoringSSL.

#![expect(unsafe_code, reason = "BoringSSL's safe bindings leave out its interface for QUIC")]

use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::{self, NonNull};
use std::sync::{Arc, LazyLock};
use std::time::UNIX_EPOCH;

use boring_sys::{self as ffi, SSL, ssl_encryption_level_t as Level, ssl_verify_result_t as Verdict};
use larkwire_h3::quic::TransportError;
use larkwire_h3::quic::tls::{NewKeys, Session, failure};
use rustls::client::danger::ServerCertVerifier;
use rustls::compress::CertDecompressor;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::quic::{DirectionalKeys, Keys, Space};
use rustls::{AlertDescription, CertificateCompressionAlgorithm, Error, KeyLog};

use super::keys::{Secret, Secrets};
use super::{Keeper, Ticket};
use crate::tls::compression::Zlib;
use crate::tls::verifier::Verifier;
use crate::tls::{H3, provider};

/// As [`ClientTls`](crate::tls::ClientTls) offers them, with a key share for the first alone.
const GROUPS: &CStr = c"X25519:P-256:P-384";
/// Where an `SSL` keeps its [`State`]. BoringSSL sets this index aside for the application.
const STATE_INDEX: c_int = 0;

/// The settings of all handshakes. It holds no session, trust or secret.
static CONTEXT: LazyLock<Context> = LazyLock::new(Context::new);

static QUIC: ffi::SSL_QUIC_METHOD = ffi::SSL_QUIC_METHOD {
    set_read_secret: Some(set_read_secret),
    set_write_secret: Some(set_write_secret),
    add_handshake_data: Some(add_handshake_data),
    flush_flight: Some(flush_flight),
    send_alert: Some(send_alert),
};

/// One connection's TLS.
pub(in crate::tls) struct Handshake {
    ssl: NonNull<SSL>,
    /// It is owned here, and lent to the callbacks for the length of each call on `ssl`.
    state: NonNull<State>,
}

/// Takes a new ticket, and whether it admits early data.
type OnTicket = Box<dyn Fn(Ticket, bool) + Send + Sync>;

/// What the callbacks need, and what they have been given.
struct State {
    name: ServerName<'static>,
    verifier: Arc<Verifier>,
    key_log: Arc<dyn KeyLog>,
    on_ticket: OnTicket,
    /// By [`Level`].
    stages: [Stage; 4],
    /// The level whose messages QUIC is taking.
    writing: Level,
    /// The ticket's, until the server's own have come.
    parameters: Option<Vec<u8>>,
    certificates: Vec<CertificateDer<'static>>,
    /// Why the verifier has refused the server.
    refusal: Option<Error>,
    alert: Option<AlertDescription>,
}

#[derive(Default)]
struct Stage {
    messages: Vec<u8>,
    local: Option<Secret>,
    remote: Option<Secret>,
}

struct Context(NonNull<ffi::SSL_CTX>);

// SAFETY: an `SSL_CTX` may be shared among threads once it is set up.
unsafe impl Send for Context {}
// SAFETY: as above.
unsafe impl Sync for Context {}
// SAFETY: an `SSL` is tied to no thread, and `State` is `Send`.
unsafe impl Send for Handshake {}
// SAFETY: through a shared reference only BoringSSL's getters are called, which change nothing.
unsafe impl Sync for Handshake {}

impl Context {
    fn new() -> Self {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let schemes = Vec::from_iter(schemes.into_iter().map(u16::from));
        let protocols = [&[H3.len() as u8], H3].concat();
        let zlib = CertificateCompressionAlgorithm::Zlib.into();
        // SAFETY: the context is checked before it is used, it copies the lists, and the rest is static.
        unsafe {
            let made = NonNull::new(ffi::SSL_CTX_new(ffi::TLS_with_buffers_method()));
            let made = made.expect("there is memory for TLS settings");
            let context = made.as_ptr();
            let is_set = ffi::SSL_CTX_set_min_proto_version(context, ffi::TLS1_3_VERSION as u16) == 1
                && ffi::SSL_CTX_set_quic_method(context, &QUIC) == 1
                && ffi::SSL_CTX_set1_curves_list(context, GROUPS.as_ptr()) == 1
                && ffi::SSL_CTX_set_verify_algorithm_prefs(context, schemes.as_ptr(), schemes.len()) == 1
                && ffi::SSL_CTX_add_cert_compression_alg(context, zlib, None, Some(decompress)) == 1
                // This one alone gives zero for success.
                && ffi::SSL_CTX_set_alpn_protos(context, protocols.as_ptr(), protocols.len()) == 0;
            assert!(is_set, "BoringSSL has refused constant settings: {}", take_error());
            ffi::SSL_CTX_set_custom_verify(context, ffi::SSL_VERIFY_PEER, Some(verify));
            ffi::SSL_CTX_set_session_cache_mode(context, ffi::SSL_SESS_CACHE_CLIENT);
            ffi::SSL_CTX_sess_set_new_cb(context, Some(new_session));
            ffi::SSL_CTX_set_keylog_callback(context, Some(log_key));
            ffi::SSL_CTX_set_current_time_cb(context, Some(current_time));
            Self(made)
        }
    }
}

impl Handshake {
    /// Writes the hello. A ticket that BoringSSL cannot read, or finds too old, is passed over.
    pub(in crate::tls) fn start(
        keeper: &Keeper,
        name: ServerName<'static>,
        parameters: &[u8],
        ticket: Option<Ticket>,
        offers_early_data: bool,
        key_log: Arc<dyn KeyLog>,
        on_ticket: OnTicket,
    ) -> Result<Self, Error> {
        // RFC 6066 section 3 allows neither an address nor a final dot.
        let host = match &name {
            ServerName::DnsName(host) => CString::new(host.as_ref().trim_end_matches('.')).ok(),
            _ => None,
        };
        let (session, remembered) = ticket.map(|ticket| (ticket.session, ticket.parameters)).unzip();
        let state = State {
            name,
            verifier: keeper.verifier.clone(),
            key_log,
            on_ticket,
            stages: Default::default(),
            writing: Level::ssl_encryption_initial,
            parameters: remembered,
            certificates: Vec::new(),
            refusal: None,
            alert: None,
        };
        let context = CONTEXT.0.as_ptr();
        // SAFETY: the context lives for ever.
        let ssl =
            NonNull::new(unsafe { ffi::SSL_new(context) }).ok_or_else(|| Error::General(take_error()))?;
        let mut handshake = Self { ssl, state: Box::leak(Box::new(state)).into() };
        let ssl = ssl.as_ptr();
        // SAFETY: `ssl` is live, and copies each argument but the state, which is freed only after it.
        let is_set = unsafe {
            ffi::SSL_set_connect_state(ssl);
            ffi::SSL_set_quic_use_legacy_codepoint(ssl, 0);
            ffi::SSL_set_early_data_enabled(ssl, offers_early_data.into());
            if let Some(bytes) = session {
                let session = ffi::SSL_SESSION_from_bytes(bytes.as_ptr(), bytes.len(), context);
                ffi::SSL_set_session(ssl, session);
                ffi::SSL_SESSION_free(session);
            }
            ffi::SSL_set_ex_data(ssl, STATE_INDEX, handshake.state.as_ptr().cast()) == 1
                && ffi::SSL_set_quic_transport_params(ssl, parameters.as_ptr(), parameters.len()) == 1
                && host.is_none_or(|host| ffi::SSL_set_tlsext_host_name(ssl, host.as_ptr()) == 1)
        };
        if !is_set || !handshake.advance() {
            return Err(Error::General(take_error()));
        }
        Ok(handshake)
    }

    /// Lets BoringSSL act on what it has been given. Returns false if that has failed.
    fn advance(&mut self) -> bool {
        let ssl = self.ssl.as_ptr();
        // SAFETY: `ssl` is live, and no reference to the state is held while the callbacks run.
        unsafe {
            ffi::ERR_clear_error();
            if !self.is_handshaking() {
                return ffi::SSL_process_quic_post_handshake(ssl) == 1;
            }
            loop {
                let result = ffi::SSL_do_handshake(ssl);
                match ffi::SSL_get_error(ssl, result) {
                    // It pauses once, when early data may be sent.
                    ffi::SSL_ERROR_NONE if self.is_handshaking() => {}
                    ffi::SSL_ERROR_NONE => break,
                    ffi::SSL_ERROR_WANT_READ => return true,
                    ffi::SSL_ERROR_EARLY_DATA_REJECTED => ffi::SSL_reset_early_data_reject(ssl),
                    _ => return false,
                }
            }
            let mut bytes = ptr::null();
            let mut length = 0;
            ffi::SSL_get_peer_quic_transport_params(ssl, &mut bytes, &mut length);
            let parameters = slice(bytes, length).to_vec();
            let certificates = peer_certificates(ssl);
            let state = self.state_mut();
            state.parameters = Some(parameters);
            state.certificates = certificates;
        }
        true
    }

    fn state(&self) -> &State {
        // SAFETY: callbacks run only within methods that take `&mut self`.
        unsafe { self.state.as_ref() }
    }

    fn state_mut(&mut self) -> &mut State {
        // SAFETY: no call on `ssl` can be made while this borrow lasts.
        unsafe { self.state.as_mut() }
    }
}

impl Session for Handshake {
    fn read(&mut self, space: Space, messages: &[u8]) -> Result<(), TransportError> {
        let level = match space {
            Space::Initial => Level::ssl_encryption_initial,
            Space::Handshake => Level::ssl_encryption_handshake,
            _ => Level::ssl_encryption_application,
        };
        // SAFETY: `ssl` is live, and copies the bytes.
        let taken = unsafe {
            ffi::SSL_provide_quic_data(self.ssl.as_ptr(), level, messages.as_ptr(), messages.len())
        };
        if taken == 1 && self.advance() {
            return Ok(());
        }
        let state = self.state_mut();
        let reason = take_error();
        let reason = state.refusal.take().map_or(reason, |refusal| refusal.to_string());
        Err(failure(state.alert.unwrap_or(AlertDescription::HandshakeFailure), reason))
    }

    fn write(&mut self, messages: &mut Vec<u8>) -> Option<NewKeys> {
        let is_handshaking = self.is_handshaking();
        let state = self.state_mut();
        messages.extend(std::mem::take(&mut state.stage(state.writing).messages));
        let next = match state.writing {
            Level::ssl_encryption_initial => Level::ssl_encryption_handshake,
            Level::ssl_encryption_handshake if !is_handshaking => Level::ssl_encryption_application,
            _ => return None,
        };
        let stage = state.stage(next);
        if stage.local.is_none() || stage.remote.is_none() {
            return None;
        }
        let secrets = Secrets { local: stage.local.take()?, remote: stage.remote.take()? };
        let keys = Keys { local: secrets.local.keys(), remote: secrets.remote.keys() };
        state.writing = next;
        Some(match next {
            Level::ssl_encryption_handshake => NewKeys::Handshake(keys),
            _ => NewKeys::OneRtt(keys, Box::new(secrets)),
        })
    }

    fn is_handshaking(&self) -> bool {
        // SAFETY: `ssl` is live.
        unsafe { ffi::SSL_in_init(self.ssl.as_ptr()) == 1 }
    }

    fn peer_parameters(&self) -> Option<&[u8]> {
        self.state().parameters.as_deref()
    }

    fn early_keys(&self) -> Option<DirectionalKeys> {
        self.state().stages[Level::ssl_encryption_early_data.0 as usize].local.as_ref().map(Secret::keys)
    }

    fn is_early_data_accepted(&self) -> bool {
        // SAFETY: `ssl` is live.
        unsafe { ffi::SSL_early_data_accepted(self.ssl.as_ptr()) == 1 }
    }

    fn peer_certificates(&self) -> &[CertificateDer<'static>] {
        &self.state().certificates
    }
}

impl Drop for Handshake {
    fn drop(&mut self) {
        // SAFETY: both are owned here, and nothing refers to the state once `ssl` is gone.
        unsafe {
            ffi::SSL_free(self.ssl.as_ptr());
            drop(Box::from_raw(self.state.as_ptr()));
        }
    }
}

impl State {
    /// # Safety
    /// Call it at most once in a callback, with the callback's `ssl`.
    unsafe fn of<'a>(ssl: *const SSL) -> &'a mut Self {
        // SAFETY: `Handshake` has set the pointer, and holds no reference while a callback runs.
        unsafe { &mut *ffi::SSL_get_ex_data(ssl, STATE_INDEX).cast() }
    }

    fn stage(&mut self, level: Level) -> &mut Stage {
        &mut self.stages[level.0 as usize]
    }
}

/// Whether this release of BoringSSL can read the ticket, and would offer early data with it while it lasts.
#[cfg(test)]
pub(super) fn admits_early_data(Ticket { session, .. }: &Ticket) -> bool {
    // SAFETY: the context lives for ever, and the session is ours to free.
    unsafe {
        let session = ffi::SSL_SESSION_from_bytes(session.as_ptr(), session.len(), CONTEXT.0.as_ptr());
        let admits = !session.is_null() && ffi::SSL_SESSION_early_data_capable(session) == 1;
        ffi::SSL_SESSION_free(session);
        admits
    }
}

/// Empties the thread's queue of errors, and describes the first.
fn take_error() -> String {
    // SAFETY: the text is static, if there is one.
    unsafe {
        let text = ffi::ERR_reason_error_string(ffi::ERR_get_error());
        ffi::ERR_clear_error();
        let text = if text.is_null() { c"UNKNOWN" } else { CStr::from_ptr(text) };
        format!("TLS failed: {}", text.to_string_lossy())
    }
}

/// # Safety
/// Unless `length` is zero, `start` points to that many bytes, which outlive the result.
unsafe fn slice<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: the caller vouches for them.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start, length) } }
}

/// # Safety
/// `ssl` is live.
unsafe fn peer_certificates(ssl: *const SSL) -> Vec<CertificateDer<'static>> {
    // SAFETY: the stack is of buffers that `ssl` owns, and a null one counts as empty.
    unsafe {
        let stack = ffi::SSL_get0_peer_certificates(ssl).cast();
        let buffers =
            (0..ffi::OPENSSL_sk_num(stack)).map(|at| ffi::OPENSSL_sk_value(stack, at).cast_const().cast());
        buffers
            .map(|it| slice(ffi::CRYPTO_BUFFER_data(it), ffi::CRYPTO_BUFFER_len(it)).to_vec().into())
            .collect()
    }
}

// BoringSSL calls what follows, with arguments that are valid for the length of the call.

unsafe extern "C" fn set_read_secret(
    ssl: *mut SSL,
    level: Level,
    cipher: *const ffi::SSL_CIPHER,
    secret: *const u8,
    length: usize,
) -> c_int {
    // SAFETY: these are the callback's arguments.
    unsafe {
        let stage = State::of(ssl).stage(level);
        stage.remote = Secret::new(ffi::SSL_CIPHER_get_protocol_id(cipher), slice(secret, length));
        stage.remote.is_some().into()
    }
}

unsafe extern "C" fn set_write_secret(
    ssl: *mut SSL,
    level: Level,
    cipher: *const ffi::SSL_CIPHER,
    secret: *const u8,
    length: usize,
) -> c_int {
    // SAFETY: these are the callback's arguments.
    unsafe {
        let stage = State::of(ssl).stage(level);
        stage.local = Secret::new(ffi::SSL_CIPHER_get_protocol_id(cipher), slice(secret, length));
        stage.local.is_some().into()
    }
}

unsafe extern "C" fn add_handshake_data(
    ssl: *mut SSL,
    level: Level,
    data: *const u8,
    length: usize,
) -> c_int {
    // SAFETY: these are the callback's arguments.
    unsafe { State::of(ssl).stage(level).messages.extend(slice(data, length)) };
    1
}

extern "C" fn flush_flight(_: *mut SSL) -> c_int {
    1
}

unsafe extern "C" fn send_alert(ssl: *mut SSL, _: Level, alert: u8) -> c_int {
    // SAFETY: that is the callback's argument.
    unsafe { State::of(ssl).alert = Some(alert.into()) };
    1
}

/// Judges the chain. BoringSSL itself checks that the server holds the key of its first certificate.
unsafe extern "C" fn verify(ssl: *mut SSL, alert: *mut u8) -> Verdict {
    // SAFETY: that is the callback's argument.
    let (state, certificates) = unsafe { (State::of(ssl), peer_certificates(ssl)) };
    let verdict = match certificates.split_first() {
        Some((leaf, chain)) => {
            state.verifier.verify_server_cert(leaf, chain, &state.name, &[], UnixTime::now())
        }
        None => Err(Error::NoCertificatesPresented),
    };
    let Err(refusal) = verdict else { return Verdict::ssl_verify_ok };
    let description = match &refusal {
        Error::InvalidCertificate(problem) => problem.clone().into(),
        _ => AlertDescription::HandshakeFailure,
    };
    // SAFETY: that is the callback's argument.
    unsafe { *alert = description.into() };
    state.refusal = Some(refusal);
    Verdict::ssl_verify_invalid
}

/// Copies the session, and so leaves it to BoringSSL to free.
unsafe extern "C" fn new_session(ssl: *mut SSL, session: *mut ffi::SSL_SESSION) -> c_int {
    let mut bytes = ptr::null_mut();
    let mut length = 0;
    // SAFETY: these are the callback's arguments, and the bytes are ours to free.
    unsafe {
        if ffi::SSL_SESSION_to_bytes(session, &mut bytes, &mut length) == 1 {
            let state = State::of(ssl);
            let ticket = Ticket {
                session: slice(bytes, length).to_vec(),
                parameters: state.parameters.clone().unwrap_or_default(),
                expires: ffi::SSL_SESSION_get_time(session)
                    + u64::from(ffi::SSL_SESSION_get_timeout(session)),
            };
            ffi::OPENSSL_free(bytes.cast());
            (state.on_ticket)(ticket, ffi::SSL_SESSION_early_data_capable(session) == 1);
        }
    }
    0
}

/// BoringSSL holds `plain_length` to its limit on a chain.
unsafe extern "C" fn decompress(
    _: *mut SSL,
    out: *mut *mut ffi::CRYPTO_BUFFER,
    plain_length: usize,
    packed: *const u8,
    packed_length: usize,
) -> c_int {
    let mut plain = vec![0; plain_length];
    // SAFETY: these are the callback's arguments, and the buffer copies `plain`.
    unsafe {
        if Zlib.decompress(slice(packed, packed_length), &mut plain).is_err() {
            return 0;
        }
        *out = ffi::CRYPTO_BUFFER_new(plain.as_ptr(), plain.len(), ptr::null_mut());
        (!(*out).is_null()).into()
    }
}

/// A line is a label, the client's random and a secret, the last two in hexadecimal.
unsafe extern "C" fn log_key(ssl: *const SSL, line: *const c_char) {
    // SAFETY: these are the callback's arguments.
    let (state, line) = unsafe { (State::of(ssl), CStr::from_ptr(line).to_string_lossy()) };
    if let [label, random, secret] = Vec::from_iter(line.split(' '))[..]
        && state.key_log.will_log(label)
        && let (Ok(random), Ok(secret)) = (hex::decode(random), hex::decode(secret))
    {
        state.key_log.log(label, &random, &secret);
    }
}

/// The clock that the rest of the client reads.
unsafe extern "C" fn current_time(_: *const SSL, out: *mut ffi::timeval) {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    // SAFETY: that is the callback's argument.
    unsafe {
        (*out).tv_sec = now.as_secs() as _;
        (*out).tv_usec = now.subsec_micros() as _;
    }
}
