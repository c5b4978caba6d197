//! Writes the Kotlin, Swift or Python side of the bindings, from the built library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
