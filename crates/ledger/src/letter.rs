//! Encrypts an operator's response for the payer alone, although the operator has none of the payer's proofs.
//!
//! A claim holds a public key, whose private half comes from its [`RecordKey`]. So whoever can open the record can open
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

/// Where a [`Letter`] is sent: an X25519 public key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recipient([u8; 32]);

/// An encrypted [`Response`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    /// The public half of a key that was drawn for it, and then forgotten.
    sender: [u8; 32],
    data: Bytes,
}

impl Recipient {
    /// Whoever has `key`.
    pub(crate) fn of(key: &RecordKey) -> Self {
        Self(PublicKey::from(&StaticSecret::from(key.private_key())).to_bytes())
    }

    /// For a claim of 0.5.0 or earlier, which names none: whoever knows the idempotency key. Its result no longer shows that.
    pub(crate) fn of_text(address: KeyId, key: &Key) -> Self {
        Self::of(&key_of_text(address, key))
    }

    pub(crate) fn seal(self, response: &Response) -> Letter {
        let secret = StaticSecret::from(rand::random::<[u8; 32]>());
        let sender = PublicKey::from(&secret).to_bytes();
        let key = agreed_key(&secret.diffie_hellman(&self.0.into()), &sender);
        let plain = postcard::to_stdvec(response).expect("its lists have known lengths");
        Letter { sender, data: key.seal(NONCE, plain).into() }
    }
}

impl Letter {
    /// For an attempt at `key` that has opened the record at `address`.
    pub(crate) fn open(&self, record_key: &RecordKey, address: KeyId, key: &Key) -> Result<Response, Error> {
        for recipient in [record_key, &key_of_text(address, key)] {
            let shared = StaticSecret::from(recipient.private_key()).diffie_hellman(&self.sender.into());
            if let Some(response) = agreed_key(&shared, &self.sender).unseal(NONCE, &mut self.data.to_vec()) {
                return postcard::from_bytes(response).map_err(|_| Error::Damaged);
            }
        }
        Err(Error::Damaged)
    }
}

fn agreed_key(shared: &SharedSecret, sender: &[u8; 32]) -> RecordKey {
    RecordKey::from_secret("letter", [shared.as_bytes(), sender])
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

        let letter = Recipient::of(&own).seal(&response);
        assert_eq!(letter.open(&own, key.id(), &key), Ok(response.clone()));
        assert_eq!(letter.open(&strangers, key.id(), &key), Err(Error::Damaged));

        let letter = Recipient::of_text(key.id(), &key).seal(&response);
        assert_eq!(letter.open(&own, key.id(), &key), Ok(response));
        assert_eq!(letter.open(&own, key.id(), &other), Err(Error::Damaged));
    }
}
