//! Finds the methods that a POST's body names in a field `_method`, which Rails, Laravel and others run in its place.
//!
//! A body is read piece by piece, in bounded memory. Frameworks differ on a malformed form, so this reads more as such
//! a field than any of them does, and calls a form unclear where they could disagree on its structure.

use memchr::{memchr, memchr2, memmem};

/// Longer than any spelling of the field's name with a method.
const MOST_FIELD_BYTES: usize = 256;
const MOST_PART_HEAD_BYTES: usize = 8 << 10;
/// Bounds the work on one part's head. One that has more may be the field.
const MOST_NAMES: usize = 16;
/// RFC 2046 section 5.1.1.
const MOST_BOUNDARY_BYTES: usize = 70;

/// The body names a method that is not allowed, or may do so.
#[derive(Debug, PartialEq)]
pub(crate) struct Overridden;

/// Says whether the route takes a method.
pub(crate) type Allows<'a> = &'a dyn Fn(&str) -> bool;

pub(crate) enum Form {
    Pairs(Pairs),
    Parts(Parts),
    Json(Json),
}

/// `application/x-www-form-urlencoded`.
#[derive(Default)]
pub(crate) struct Pairs {
    /// The start of the pair that is being read.
    pair: Vec<u8>,
}

/// `multipart/form-data` (RFC 7578).
pub(crate) struct Parts {
    delimiter: Vec<u8>,
    place: Place,
    /// What has been read of that place. In content, it is only as much as may begin a delimiter.
    text: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Content,
    Head,
    Method,
}

/// Laravel takes the members of a JSON object for a form's fields.
#[derive(Default)]
pub(crate) struct Json {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// The start of the outermost object's member that is being read, with no white space.
    member: Vec<u8>,
}

impl Form {
    /// `None` if no framework takes a body with these lines of `content-type` for a form. Some unpack one that `is_coded`
    /// in a way that the edge cannot, and others ignore the coding.
    pub(crate) fn of(types: &[&[u8]], is_coded: bool) -> Result<Option<Self>, Overridden> {
        let text = types.join(&b',');
        let lower = text.to_ascii_lowercase();
        let has = |word: &str| memmem::find(&lower, word.as_bytes()).is_some();
        let media_type = lower.split(|byte| b";,".contains(byte)).next().unwrap_or_default().trim_ascii();
        let forms = [has("x-www-form-urlencoded"), has("multipart/"), has("/json") || has("+json")];
        let is_one_type = types.len() <= 1 && forms.iter().filter(|is_it| **is_it).count() <= 1;
        match forms {
            // Rack takes a body with no type for a form.
            [false, false, false] if media_type.is_empty() => Ok(Some(Self::Pairs(Pairs::default()))),
            [false, false, false] => Ok(None),
            // As in `multipart/related; type="application/json"`.
            [false, true, true] if types.len() == 1 && media_type == b"multipart/related" && !is_coded => {
                Self::of_parts(&text)
            }
            _ if !is_one_type => Err(Overridden),
            [_, _, true] if ["utf-16", "utf-32", "utf-7"].into_iter().any(has) => Err(Overridden),
            [_, _, true] => Ok(Some(Self::Json(Json::default()))),
            _ if is_coded => Err(Overridden),
            [true, _, _] => Ok(Some(Self::Pairs(Pairs::default()))),
            [false, true, _] => Self::of_parts(&text),
        }
    }

    fn of_parts(media_type: &[u8]) -> Result<Option<Self>, Overridden> {
        let parameters = media_type.split(|byte| b";,".contains(byte));
        let pairs = parameters.map(|pair| pair.split_at(memchr(b'=', pair).unwrap_or(pair.len())));
        // PHP takes the first parameter that has this word anywhere.
        let mut boundaries = pairs.filter(|(name, value)| {
            let has_word = |text: &[u8]| memmem::find(&text.to_ascii_lowercase(), b"boundary").is_some();
            has_word(name) || has_word(value)
        });
        let (Some((name, [b'=', value @ ..])), None) = (boundaries.next(), boundaries.next()) else {
            return Err(Overridden);
        };
        // The start of a boundary finds every part that all of it does.
        let value = value.strip_prefix(b"\"").unwrap_or(value);
        let start = value.iter().take_while(|byte| !b"\"\\ \t".contains(byte)).take(MOST_BOUNDARY_BYTES);
        let delimiter = Vec::from_iter(b"--".iter().chain(start).copied());
        if !name.trim_ascii_start().eq_ignore_ascii_case(b"boundary") || delimiter == b"--" {
            return Err(Overridden);
        }
        Ok(Some(Self::Parts(Parts { delimiter, place: Place::Content, text: Vec::new() })))
    }

    pub(crate) fn read(&mut self, data: &[u8], allows: Allows<'_>) -> Result<(), Overridden> {
        match self {
            Self::Pairs(pairs) => pairs.read(data, allows),
            Self::Parts(parts) => parts.read(data, allows),
            Self::Json(json) => data.iter().try_for_each(|&byte| json.read(byte, allows)),
        }
    }

    /// Judges the field that the body's end has ended.
    pub(crate) fn end(&mut self, allows: Allows<'_>) -> Result<(), Overridden> {
        match self {
            Self::Pairs(pairs) => pairs.read(b"&", allows),
            Self::Parts(parts) if parts.place == Place::Method => parts.read(b"\n", allows),
            Self::Parts(_) | Self::Json(_) => Ok(()),
        }
    }
}

impl Pairs {
    fn read(&mut self, mut data: &[u8], allows: Allows<'_>) -> Result<(), Overridden> {
        while let Some(end) = memchr2(b'&', b';', data) {
            self.keep(&data[..end]);
            let pair = String::from_utf8_lossy(&self.pair);
            require(larkwire_h3::methods_in_query(&pair).all(|method| allows(&method)))?;
            self.pair.clear();
            data = &data[end + 1..];
        }
        self.keep(data);
        Ok(())
    }

    /// PHP skips any number of spaces before a name, so those take no room.
    fn keep(&mut self, piece: &[u8]) {
        for &byte in piece {
            if self.pair.len() == MOST_FIELD_BYTES {
                return;
            }
            self.pair.push(byte);
            if matches!(&self.pair[..], b" " | b"+" | b"%20") {
                self.pair.clear();
            }
        }
    }
}

impl Parts {
    fn read(&mut self, mut data: &[u8], allows: Allows<'_>) -> Result<(), Overridden> {
        while !data.is_empty() {
            data = match self.place {
                Place::Content => self.skip_content(data),
                Place::Head => self.read_head(data)?,
                Place::Method => self.read_method(data, allows)?,
            };
        }
        Ok(())
    }

    /// Each of these takes the start of `data`, and gives the rest.
    fn skip_content<'a>(&mut self, data: &'a [u8]) -> &'a [u8] {
        let kept = self.text.len();
        let overlap = self.delimiter.len() - 1;
        self.text.extend_from_slice(&data[..data.len().min(overlap)]);
        let end = match memmem::find(&self.text, &self.delimiter) {
            Some(at) => Some(at + self.delimiter.len() - kept),
            None => memmem::find(data, &self.delimiter).map(|at| at + self.delimiter.len()),
        };
        if let Some(end) = end {
            self.enter(Place::Head);
            return &data[end..];
        }
        if data.len() > overlap {
            self.text = data[data.len() - overlap..].into();
        }
        self.text.drain(..self.text.len().saturating_sub(overlap));
        &[]
    }

    fn read_head<'a>(&mut self, data: &'a [u8]) -> Result<&'a [u8], Overridden> {
        let (line, rest) = data.split_at(memchr(b'\n', data).map_or(data.len(), |at| at + 1));
        require(self.text.len() + line.len() <= MOST_PART_HEAD_BYTES)?;
        self.text.extend_from_slice(line);
        if self.text.ends_with(b"\n\n") || self.text.ends_with(b"\n\r\n") {
            // Parsers would disagree on where a head ends whose lines end in two ways.
            let returns = memmem::find_iter(&self.text, b"\r\n").count();
            require(returns == 0 || returns == memchr::memchr_iter(b'\n', &self.text).count())?;
            // They would also disagree on which part this is.
            require(memmem::find(&self.text, &self.delimiter).is_none())?;
            self.enter(if names_method(&self.text) { Place::Method } else { Place::Content });
        }
        Ok(rest)
    }

    fn read_method<'a>(&mut self, data: &'a [u8], allows: Allows<'_>) -> Result<&'a [u8], Overridden> {
        let (value, rest) = data.split_at(memchr2(b'\r', b'\n', data).unwrap_or(data.len()));
        require(self.text.len() + value.len() <= MOST_FIELD_BYTES)?;
        self.text.extend_from_slice(value);
        if !rest.is_empty() {
            require(allows(&String::from_utf8_lossy(&self.text)))?;
            self.enter(Place::Content);
        }
        Ok(rest)
    }

    fn enter(&mut self, place: Place) {
        self.place = place;
        self.text.clear();
    }
}

/// Whether a parser may take a part with this head for the field. Some join folded lines, and Rack also takes a part's ID
/// for its name.
fn names_method(head: &[u8]) -> bool {
    let head = String::from_utf8_lossy(head).to_ascii_lowercase().replace(['"', '\\'], "");
    [head.replace(['\r', '\n'], ""), head.replace(['\r', '\n'], ";")].iter().any(|head| {
        let names = head.match_indices("name").filter(|(at, _)| !head[..*at].ends_with("file"));
        names.chain(head.match_indices("content-id")).enumerate().any(|(count, (at, word))| {
            if count == MOST_NAMES {
                return true;
            }
            let rest = &head.as_bytes()[at + word.len()..];
            let sign = rest.iter().position(|byte| !b"*0 \t".contains(byte)).unwrap_or(rest.len());
            let [b'=' | b':', value @ ..] = &rest[sign..] else { return false };
            let value = value.trim_ascii_start();
            let value = value[..value.len().min(MOST_FIELD_BYTES)].split(|byte| *byte == b';').next();
            // A name may stand in single quotes, or follow a charset and a language (RFC 8187).
            let mut spellings = value.unwrap_or_default().split(|byte| b"' \t,".contains(byte));
            spellings
                .any(|name| larkwire_h3::methods_in_query(&String::from_utf8_lossy(name)).next().is_some())
        })
    })
}

impl Json {
    fn read(&mut self, byte: u8, allows: Allows<'_>) -> Result<(), Overridden> {
        let is_outermost = self.depth == 1;
        match byte {
            _ if self.is_escaped => self.is_escaped = false,
            b'"' => self.is_in_string = !self.is_in_string,
            _ if self.is_in_string => self.is_escaped = byte == b'\\',
            b' ' | b'\t' | b'\r' | b'\n' => return Ok(()),
            b'{' | b'[' => self.depth += 1,
            b'}' | b']' | b',' => {
                self.depth = self.depth.saturating_sub(usize::from(byte != b','));
                return if is_outermost { self.end_member(allows) } else { Ok(()) };
            }
            _ => {}
        }
        if is_outermost && self.member.len() < MOST_FIELD_BYTES {
            self.member.push(byte);
        }
        Ok(())
    }

    fn end_member(&mut self, allows: Allows<'_>) -> Result<(), Overridden> {
        let text = |json: &[u8]| serde_json::from_slice::<String>(json);
        if let [b'"', b'_' | b'\\', ..] = self.member[..]
            && let Some(colon) = memchr(b':', &self.member)
            && text(&self.member[..colon]).is_ok_and(|name| name == "_method")
        {
            let value = &self.member[colon + 1..];
            // Some take a list's first item.
            require(!value.starts_with(b"[") && text(value).ok().is_none_or(|method| allows(&method)))?;
        }
        self.member.clear();
        Ok(())
    }
}

fn require(holds: bool) -> Result<(), Overridden> {
    if holds { Ok(()) } else { Err(Overridden) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIRS: &str = "application/x-www-form-urlencoded";
    const PARTS: &str = "multipart/form-data; boundary=----FormBoundary7";

    /// It must be the same however the body is cut.
    fn passes(media_type: &str, body: &str) -> bool {
        let allows = |method: &str| method.eq_ignore_ascii_case("put");
        let outcomes = [1, 2, 3, 7, 19, 20, 21, usize::MAX].map(|size| {
            let Some(mut form) = Form::of(&[media_type.as_bytes()], false)? else { return Ok(()) };
            body.as_bytes().chunks(size).try_for_each(|piece| form.read(piece, &allows))?;
            form.end(&allows)
        });
        assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{body}");
        outcomes[0].is_ok()
    }

    fn parts(head: &str, value: &str) -> String {
        let file = format!("content-disposition: form-data; name=\"a\"\r\n\r\n{}", "\n--\r\n".repeat(3000));
        format!(
            "------FormBoundary7\r\n{file}\r\n------FormBoundary7\r\n{head}\r\n\r\n{value}\r\n------FormBoundary7--\r\n"
        )
    }

    #[test]
    fn a_pair_names_a_method_in_every_spelling() {
        let spaces = "+%20".repeat(500);
        let long = "a".repeat(5000);
        for start in ["_method", "a=1;%5Fmethod", &format!("a={long}&{spaces}.method"), "_method[]"] {
            assert!(!passes(PAIRS, &format!("{start}=DELETE")), "{start}");
            assert!(!passes("", &format!("{start}=DELETE&b=2")), "{start}");
            assert!(passes(PAIRS, &format!("{start}=put")), "{start}");
        }
        assert!(passes(PAIRS, "payment_method=card&a=_method%3DDELETE"));
        assert!(passes("text/plain", "_method=DELETE"));
    }

    #[test]
    fn a_part_names_a_method_in_every_spelling() {
        for head in [
            "Content-Disposition: form-data; name=\"_method\"",
            "content-disposition: form-data; name=_method\r\ncontent-type: text/plain",
            "content-disposition: form-data; name=a; NAME = '.method'",
            "content-disposition: form-data; na\r\nme=\"_me\\thod\"",
            "content-disposition: form-data; name*=utf-8''%5fmethod",
            "content-id: _method",
        ] {
            assert!(!passes(PARTS, &parts(head, "DELETE")), "{head}");
            assert!(passes(PARTS, &parts(head, "PUT")), "{head}");
        }
        for name in ["name=\"payment_method\"", "name=\"a[_method]\"", "name=\"a\"; filename=\"_method\""] {
            assert!(
                passes(PARTS, &parts(&format!("content-disposition: form-data; {name}"), "card")),
                "{name}"
            );
        }
    }

    #[test]
    fn a_form_that_parsers_may_read_in_two_ways_does_not_pass() {
        assert!(!passes(PARTS, &parts("content-disposition: form-data; name=_method\n\nPUT", "DELETE")));
        for media_type in [
            "multipart/form-data",
            "multipart/form-data; boundary=a; boundary=b",
            "multipart/form-data; x=boundary; y=a; boundary=b",
            "application/json; charset=UTF-16LE",
            "application/json, application/x-www-form-urlencoded",
        ] {
            assert!(!passes(media_type, ""), "{media_type}");
        }
        assert!(Form::of(&[PAIRS.as_bytes()], true).is_err());
        assert!(passes("multipart/related; type=\"application/json\"; boundary=\"a b\"", "--a b--"));
    }

    #[test]
    fn only_the_outermost_member_of_json_names_a_method() {
        for body in [
            r#"{"_method":"DELETE"}"#,
            r#"{"_method":["DELETE"]}"#,
            r#"{"a": [1, {"b": "\"}"}], "\u005fmethod" : "delete", "c": 1}"#,
        ] {
            assert!(!passes("application/json", body), "{body}");
        }
        for body in
            [r#"{"_method":"PUT"}"#, r#"{"a":{"_method":"DELETE"},"b":"_method"}"#, r#"[{"_method":"x"}]"#]
        {
            assert!(passes("application/json; charset=utf-8", body), "{body}");
        }
    }
}
