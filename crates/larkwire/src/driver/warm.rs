#![allow(unsafe_code)]
use std::arch::x86_64::*;
use std::sync::LazyLock;
static K: LazyLock<[usize; 8]> = LazyLock::new(|| {
    let mut k = [0; 8];
    for (i, v) in std::env::var("PF").unwrap_or_default().split(':').enumerate() { k[i] = v.parse().unwrap_or(0); }
    k
});
#[inline(always)]
fn pf(a: usize) { unsafe { _mm_prefetch(a as *const i8, _MM_HINT_T0) } }
// PF=on:back1:fwd1:scan1:fwd2:scan2:fwd3
pub(super) fn warm(root: usize, size: usize) {
    let k = &*K;
    if k[0] == 0 { return; }
    if k[0] == 2 { static O: std::sync::Once = std::sync::Once::new(); O.call_once(|| eprintln!("size {size}")); }
    for a in (root..root + size).step_by(64) { pf(a) }
    if k[2] == 0 { return; }
    let mut l1 = [0usize; 256]; let mut n1 = 0;
    let is = |w: usize| (w ^ root) >> 30 == 0 && w & 7 == 0;
    for a in (root..root + size).step_by(8) {
        let w = unsafe { (a as *const usize).read_volatile() };
        if is(w) && n1 < 256 {
            l1[n1] = w; n1 += 1;
            for i in 0..k[1] + k[2] { pf(w - k[1] * 64 + i * 64) }
        }
    }
    let mut l2 = [0usize; 512]; let mut n2 = 0;
    for &p in &l1[..n1] { for i in 0..k[3] {
        let w = unsafe { ((p + i * 8) as *const usize).read_volatile() };
        if is(w) && n2 < 512 { l2[n2] = w; n2 += 1; for i in 0..k[4] { pf(w + i * 64) } }
    } }
    for &p in &l2[..n2] { for i in 0..k[5] {
        let w = unsafe { ((p + i * 8) as *const usize).read_volatile() };
        if is(w) { for i in 0..k[6] { pf(w + i * 64) } }
    } }
    if k[0] == 2 { static C: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0); if C.fetch_add(1, std::sync::atomic::Ordering::Relaxed) % 30000 == 29999 { eprintln!("n1 {n1} n2 {n2}"); } }
}
