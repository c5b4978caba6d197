# J82: A block's size confirms a guess at a whole short token (superseded by [no-indexing.md](../no-indexing.md))

A reading of the manual found it. docs/security.md has always stated it: the promise covers partly right guesses, and short values in sensitive fields.

**Cause.** Text that recurs in a normal field becomes part of a pattern, and is then nearly free. A right guess at it is such text.

**Built and undone.** Patterns kept no text of under 20 bytes that has a letter or digit, and words needed 20 bytes. The bug's test passed, but the account name could still be confirmed:

| Bytes for a guess at the name | Right | Wrong |
| --- | --- | --- |
| In a path that is otherwise known, in compact blocks | 2 | 26 |
| The same, in standard blocks | 3 | 25 |
| After a known prefix of 21 bytes, in compact blocks | 3 | 29 |

A rider's median request also grew from 40 to 48 bytes, and from 17 to 25 with minted IDs. Three tests of sizes failed.

**Why no length will do.** What makes a token guessable is how little of the text the guesser lacks, which the encoder cannot know. An app that repeats its own path, and a stranger who guesses that path right, give the encoder the same fields.
The first needs a small block, and the second a full one. To give both a full one ends the compression of repeated values, which the promise of 10% rests on. Only the app can tell them apart, by marking the field.
So `standard` does not hide a guess at a whole path either. It only makes the guesser get all of the value right.

**Test.** Expected to fail: `lengths::a_right_guess_at_a_short_token_in_an_ordinary_field_costs_the_same_as_a_wrong_one`.
