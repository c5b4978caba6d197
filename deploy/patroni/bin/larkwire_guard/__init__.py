"""The code of `larkwire-guard`. Start with README.md."""
