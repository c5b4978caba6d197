//! What the size of a block reveals (RFC 9204 section 7.1). See `docs/concepts/security.md`.

use larkwire_qpack::{Field, Sensitivity};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::pair::{Pair, decode, limits};
use crate::values::{BASE64, HEX, text};

/// The size of `guess` on a connection that has carried `secrets`, each twice.
fn size(compact: bool, secrets: &[Field], guess: &Field) -> usize {
    let mut pair = Pair::new(limits(compact));
    for secret in secrets.iter().chain(secrets) {
        pair.send(std::slice::from_ref(secret));
    }
    pair.send(std::slice::from_ref(guess))
}

/// Whether guesses that share ever more with one secret cost anything else than they do beside an
/// unrelated secret of the same form. A counter follows the secret, which invites a pattern.
fn leaks(compact: bool, field: impl Fn(String) -> Field, form: impl Fn(&mut SmallRng) -> String) -> bool {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (secret, unrelated, wrong) = (form(rng), form(rng), form(rng));
    let spliced =
        |at| [format!("{}{}", &secret[..at], &wrong[at..]), format!("{}{}", &wrong[..at], &secret[at..])];
    let traffic =
        |secret: &str| (1000..1008).map(|count| field(format!("{secret}; n={count}"))).collect::<Vec<_>>();
    (1..=secret.len()).flat_map(spliced).any(|guess| {
        let guess = field(format!("{guess}; n=2000"));
        size(compact, &traffic(&secret), &guess) != size(compact, &traffic(&unrelated), &guess)
    })
}

fn token(rng: &mut SmallRng) -> String {
    format!("Bearer {}.{}.{}", text(rng, BASE64, 20), text(rng, BASE64, 40), text(rng, BASE64, 43))
}

fn cookies(rng: &mut SmallRng) -> String {
    format!("sid={}; csrf={}; user={}", text(rng, BASE64, 32), text(rng, HEX, 32), text(rng, "123456789", 9))
}

#[test]
fn a_partly_right_guess_at_a_credential_or_a_cookie_costs_the_same_as_a_wrong_one() {
    for compact in [false, true] {
        for name in
            ["authorization", "proxy-authorization", "cookie", "set-cookie", "x-api-key", "x-csrf-token"]
        {
            assert!(!leaks(compact, |value| Field::new(name, value), token), "{name}");
            assert!(!leaks(compact, |value| Field::new(name, value), cookies), "{name}");
        }
        let marked = |value| Field::new("x-any", value).with_sensitivity(Sensitivity::Sensitive);
        assert!(!leaks(compact, marked, cookies));
    }
}

/// This shows that the test above is able to fail.
#[test]
fn compact_blocks_do_share_whole_tokens_of_an_ordinary_field() {
    assert!(leaks(true, |value| Field::new("x-any", value), token));
    assert!(leaks(true, |value| Field::new("x-any", value), cookies));
}

#[test]
fn part_of_a_token_in_an_ordinary_field_costs_the_same_as_none_of_it() {
    let path = |user: &str, page: u32| Field::new("x-any", format!("/api/v2/users/{user}/trips/{page}"));
    let beside = |user, guess| size(true, &[10, 11, 12, 13].map(|page| path(user, page)), &path(guess, 7));
    assert!(beside("margaret", "margaret") < beside("tergaram", "margaret"));
    for guess in ["mxxxxxxx", "margxxxx", "margarex", "xargaret"] {
        assert_eq!(beside("margaret", guess), beside("tergaram", guess));
    }
}

/// A limit. An app that repeats its path and a stranger who guesses it give the encoder the same fields, and the first
/// must be cheap.
#[test]
fn a_right_guess_that_is_not_marked_is_as_cheap_as_the_apps_own_repeat() {
    let path = |user: &str| Field::new(":path", format!("/api/v2/users/{user}/trips"));
    for compact in [false, true] {
        let beside = |user| size(compact, &[path(user), path(user), path(user)], &path("margaret"));
        assert!(beside("margaret") < 8 && beside("tergaram") > beside("margaret"));
    }
}

/// Two connections differ only in what is guessed, rightly or not. No size may differ, of a guess or of any later list.
#[test]
fn never_indexed_guesses_change_no_size_whether_they_are_right_or_wrong() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let list = |secret: &str, page: usize| {
        [
            Field::new(":path", format!("/api/v2/users/{secret}/trips/{page}")),
            Field::new("x-any", secret.to_owned()),
            Field::new("cookie", format!("sid={secret}{secret}")),
        ]
    };
    for (seed, compact) in (0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let secret = match seed % 4 {
            0 => text(rng, HEX, 32),
            1 => text(rng, BASE64, 22),
            2 => text(rng, "abcdefghijklmnopqrstuvwxyz", 8),
            _ => (NOW_MS + seed).to_string(),
        };
        let sizes = |guess: &str| {
            let mut pair = Pair::new(limits(compact));
            pair.encoder.set_time(std::time::Duration::from_millis(NOW_MS));
            let round = |page| {
                let guess = list(guess, page).map(|field| field.with_sensitivity(Sensitivity::NeverIndex));
                [pair.send(&guess), pair.send(&list(&secret, page))]
            };
            Vec::from_iter((10..40).map(round))
        };
        // The same characters are as long when they are spelled out.
        let wrong = String::from_iter(secret.chars().rev());
        assert_eq!(sizes(&secret), sizes(&wrong), "{secret}");
    }
}

#[test]
fn a_secret_parameter_is_one_token_also_among_values_that_cut_differently() {
    let field = |secret: &str| [Field::new("x-any", format!("https://app.example/reset?token={secret}"))];
    for guess in ["4817.N.0000\"", "\"N.0000.7731", "4817.N.0000;", "4817.N.0000&a"] {
        let sizes = |secret| {
            let mut pair = Pair::new(limits(true));
            for page in ["https://app.example/", "https://app.example/rides/7"] {
                pair.send(&[Field::new("x-any", page)]);
            }
            pair.send(&field(secret));
            let guesses = (0..8).map(|n| guess.replace('N', &format!("{:04}", 1111 * n)));
            guesses.map(|guess| pair.send(&field(&guess))).collect::<Vec<_>>()
        };
        assert_eq!(sizes("4817.2290.7731"), sizes("7814.2290.1377"), "{guess}");
    }
}

#[test]
fn even_a_right_guess_at_a_short_secret_costs_the_same_as_a_wrong_one() {
    for compact in [false, true] {
        let beside =
            |secret| size(compact, &[Field::new("cookie", secret)], &Field::new("cookie", "pin=4821"));
        assert_eq!(beside("pin=4821"), beside("pin=1248"));
    }
}

#[test]
fn a_never_indexed_value_stays_out_of_the_table_and_keeps_its_mark() {
    for compact in [false, true] {
        let plain = Field::new("x-any", "a".repeat(100));
        let never = [plain.clone().with_sensitivity(Sensitivity::NeverIndex)];
        let mut pair = Pair::new(limits(compact));
        (0..5).for_each(|_| _ = pair.send(std::slice::from_ref(&plain)));
        let (stream, block) = pair.encode(&never);
        pair.exchange();
        assert!(block.len() > 50);
        assert_eq!(decode(&mut pair.decoder, stream, &block).unwrap(), never);
    }
}

#[test]
fn credentials_stay_out_of_debug_output() {
    assert!(!format!("{:?}", Field::new("authorization", "Bearer abc")).contains("abc"));
}

/// Neither the guess's block nor the inserts that follow from it may depend on which of two secrets it is nearer to.
#[test]
fn a_near_guess_at_a_number_costs_the_same_as_a_far_one() {
    type Spell = fn(u64) -> String;
    let forms: [Spell; 5] = [
        |number| format!("/accounts/{}/balance", 600_000_000 + number),
        |number| format!("lat=52.{number:08}"),
        |number| format!("{}", 600_000_000_000_000_000 + (number << 32)),
        |number| format!("1-{:08x}-5e1b4151be2a4f0c9a3d77e1", 1_700_000_000 + number),
        |number| {
            format!("20{}-03-14T09:{:02}:{:02}Z", 10 + number / 6_000_000, number / 60 % 60, number % 60)
        },
    ];
    for spell in forms {
        let field = |number| [Field::new("x-any", spell(number))];
        let sizes = |secret: u64, guess: u64| {
            let mut pair = Pair::new(limits(true));
            let secrets = (0..8).map(|step| secret + step);
            let guesses = (0..60).map(|step| guess + step);
            let sizes: Vec<_> = secrets.chain(guesses).map(|number| pair.send(&field(number))).collect();
            sizes[8..].to_vec()
        };
        let (one, other) = (40_000_020, 60_000_000);
        for guess in [one + 100, one + 100_000, other + 100, other - 3_000_000] {
            assert_eq!(sizes(one, guess), sizes(other, guess), "{}", spell(guess));
        }
    }
}

#[test]
fn the_present_time_is_cheap_and_no_earlier_value_moves_its_price() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let sizes = |secret: u64, guess: u64| {
        let mut pair = Pair::new(limits(true));
        pair.encoder.set_time(std::time::Duration::from_millis(NOW_MS));
        let numbers = (secret..secret + 8).chain(guess..guess + 60);
        let sizes: Vec<_> = numbers.map(|it| pair.send(&[Field::new("x-any", it.to_string())])).collect();
        sizes[8..].to_vec()
    };
    for (one, other) in [(NOW_MS + 1_000, NOW_MS + 400_000), (NOW_MS + 9_000_000, NOW_MS + 80_000_000)] {
        for guess in [one + 100, other + 100, NOW_MS + 100, NOW_MS - 50_000_000] {
            assert_eq!(sizes(one, guess), sizes(other, guess), "{guess}");
        }
    }
    let last = |time| sizes(time, time + 100).pop().unwrap();
    assert!(last(NOW_MS + 5_000) + 3 <= last(NOW_MS + 9_000_000));
}
