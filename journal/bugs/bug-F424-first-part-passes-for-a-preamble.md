# F424: A multipart body's first part passed for its preamble

The tester of the payments' fixes, a model, found it. A payment of 99 EUR under a used key got the receipt for 10 EUR. 0.2.0 has it for forms, and the fixes of F347 and F379 spread it.

**Cause.** The first delimiter followed a bare line feed. The edge dropped all before the first one with a CRLF, while lenient parsers read a part there.

**Fix.** Such a body counts as it is written. A form's redirect is still noted and looked for under the meaning that 0.2.0 gave it, which has no test of its own.

**Cost.** The retry of such a body must keep its boundary.

**Test.** `retries::a_part_that_follows_a_bare_line_feed_is_no_preamble`.
