//! A form is judged alike however its body is cut, and no text before a pair hides the method that it names.

#![no_main]

#[path = "../../../crates/edge/src/form.rs"]
mod form;

fn passes(media_type: &[u8], body: &[u8], size: usize) -> bool {
    let allows = |method: &str| method == "PUT";
    let Ok(form) = form::Form::of(&[media_type], false) else { return false };
    form.is_none_or(|mut form| {
        body.chunks(size).all(|piece| form.read(piece, &allows).is_ok()) && form.end(&allows).is_ok()
    })
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8], &[u8])| {
    let (size, drawn, body) = input;
    let size = usize::from(size) + 1;
    for media_type in [drawn, b"", b"multipart/form-data; boundary=b", b"application/json"] {
        assert_eq!(passes(media_type, body, size), passes(media_type, body, usize::MAX));
    }
    assert!(!passes(b"", &[body, b"&_method=DELETE"].concat(), size));
});
