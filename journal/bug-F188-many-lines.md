# F188: Many cookie lines or field names stayed at 20% of raw

The core tester found it. With 45 cookie lines, or 72 fields of different names, compact blocks took 20 to 22% of the raw size, where standard ones took under 6%.

**Cause.** A column has 31 variants for values, and the table has 61 columns for names. The rest went as literals.

**Fix.** Each further 24 lines of one name in a list get a column of their own, which the decoders of all releases allow. The worst
median of 60 generated apps with 40 to 100 cookies went from 44.2% to under 7%.

More than 61 names cannot be mended within the format, and an encoder stream cannot change its kind. So the encoder now decides at
its first lists. If three in a row would lose a twentieth of their bytes for want of slots, it keeps to standard blocks. Generated apps with
62 to 76 such fields went from 23.3% to under 7%.

**Not fixed.** A connection that begins with ordinary lists and later has over 61 names in each still sends the rest as literals. That
takes a new instruction, and a setting to announce it.

**Cost.** Such a connection sends its first two lists as literals, and has no patterns afterwards. Each name takes 8 bytes more.
Every figure of the simulator is unchanged, on all its links and the six recorded ones.

**Tests.** `apps::many_cookie_lines_are_all_kept` and `lists_with_more_names_than_the_compact_table_has_columns_stay_small`.
