# F1681: A good chain is refused as damaged (open)

The outside test of the edge's last fixes found it, with roots that it made for the purpose.

**Cause.** F1109's fix holds a chain's last signature against any system root of the same name and key identifier. One with another key fails it, as does an RSA exponent that the library does not take.

That fix stays, since a damaged file is far likelier than either. No fix was tried.

**Test.** The case `twice/good_chain_is_refused_for_a_system_root.py`.
