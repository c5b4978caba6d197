//! Encrypts an operator's response for the payer alone, although the operator has none of the payer's proofs.
//!
//! A claim holds a public key, and the private half locked by its [`RecordKey`]. So whoever can open the record can open
//! a response that was sent to that key, and nothing in the ledger, its log or its backups can.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};

use crate::key::KeyId;
use crate::seal::RecordKey;
use crate::token::Token;
use crate::{Error, Key, Response};

/// Each letter has a key of its own, so one nonce serves them all.
const NONCE: Token = Token(0);

/// Where a [`Letter`] is sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recipient {
    public: [u8; 32],
    locked_private: [u8; 32],
}

/// An encrypted [`Response`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    /// The public half of a key that was drawn for it, and then forgotten.
    sender: [u8; 32],
    locked_private: [u8; 32],
    data: Bytes,
}

impl Recipient {
    /// Whoever has `key`. No two claims share a pair, or one's payer could open the other's letter.
    pub(crate) fn new(key: &RecordKey) -> Self {
        let private: [u8; 32] = rand::random();
        let public = PublicKey::from(&StaticSecret::from(private)).to_bytes();
        Self { public, locked_private: key.lock_private_key(private) }
    }

    /// For a claim of 0.5.0 or earlier, which names none: whoever knows the idempotency key. Its result no longer shows that.
    pub(crate) fn of_text(address: KeyId, key: &Key) -> Self {
        Self::new(&key_of_text(address, key))
    }

    /// Encrypts the response of the payment with that `key`.
    pub(crate) fn seal(self, key: &Key, response: &Response) -> Letter {
        let secret = StaticSecret::from(rand::random::<[u8; 32]>());
        let plain = postcard::to_stdvec(response).expect("its lists have known lengths");
        let data = agreed_key(&secret.diffie_hellman(&self.public.into()), key).seal(NONCE, plain).into();
        Letter { sender: PublicKey::from(&secret).to_bytes(), locked_private: self.locked_private, data }
    }
}

impl Letter {
    /// For an attempt at `key` that has opened the record at `address`.
    pub(crate) fn open(&self, record_key: &RecordKey, address: KeyId, key: &Key) -> Result<Response, Error> {
        for recipient in [record_key, &key_of_text(address, key)] {
            let private = StaticSecret::from(recipient.lock_private_key(self.locked_private));
            let shared = private.diffie_hellman(&self.sender.into());
            if let Some(response) = agreed_key(&shared, key).unseal(NONCE, &mut self.data.to_vec()) {
                return postcard::from_bytes(response).map_err(|_| Error::Damaged);
            }
        }
        Err(Error::Damaged)
    }
}

fn agreed_key(shared: &SharedSecret, key: &Key) -> RecordKey {
    RecordKey::from_secret("letter", [shared.as_bytes(), key.bare().text()])
}

fn key_of_text(address: KeyId, key: &Key) -> RecordKey {
    RecordKey::from_secret("recipient", [&address.0, key.bare().text()])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Caller;
    use crate::seal::Lock;

    #[test]
    fn only_the_records_key_opens_a_letter_or_for_an_earlier_claim_the_keys_text() {
        let [key, other] =
            [b"the-key-of-a-payment", b"the-key-of-another-1"].map(|text| Key::new("a", None, text).unwrap());
        let [(_, own), (_, strangers)] =
            [(); 2].map(|()| Lock::new(key.id(), &Caller::new([], Some(b"secret"))));
        let response = Response { status: 201, headers: Vec::new(), body: "paid".into() };

        let letter = Recipient::new(&own).seal(&key, &response);
        assert_eq!(letter.open(&own, key.id(), &other), Err(Error::Damaged));
        assert_eq!(letter.open(&own, key.id(), &key), Ok(response.clone()));
        assert_eq!(letter.open(&strangers, key.id(), &key), Err(Error::Damaged));

        let letter = Recipient::of_text(key.id(), &key).seal(&key, &response);
        assert_eq!(letter.open(&own, key.id(), &key), Ok(response));
        assert_eq!(letter.open(&own, key.id(), &other), Err(Error::Damaged));
    }

    #[test]
    fn a_neighbouring_payer_cannot_open_a_letter_with_the_ledgers_files() {
        let key = Key::new("a", None, b"the-key-of-a-payment").unwrap();
        let [(_, own), (_, neighbours)] =
            [(); 2].map(|()| Lock::new(key.id(), &Caller::new([], Some(b"secret"))));
        let locked_private = Recipient::new(&neighbours).locked_private;
        let response = Response { status: 201, headers: Vec::new(), body: "paid".into() };
        let letter = Letter { locked_private, ..Recipient::new(&own).seal(&key, &response) };
        assert!(letter.open(&neighbours, key.id(), &key).is_err());
    }
}
