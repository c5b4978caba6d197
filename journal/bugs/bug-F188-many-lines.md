# F188: Many cookie lines or field names stayed at 20% of raw

The core tester found it. With 45 cookie lines, or 72 fields of different names, compact blocks took 20 to 22% of the raw size, where standard ones took under 6%.

**Cause.** A column has 31 variants for values, and the table has 61 columns for names. The rest went as literals.

**Fix.** Each further 24 lines of one name in a list get a column of their own, which the decoders of all releases allow. The worst
median of 60 generated apps with 40 to 100 cookies went from 44.2% to under 7%.

For more than 61 names, the first attempt kept to standard blocks if a connection's first three lists were that wide. It did nothing for
wide lists that came later, and caused F263.

Now a table has a column for each 32 bytes of its capacity, up to 512, and twice as many entries. A field takes more than 32 bytes, so up to
16 KiB the bytes run out before the columns do. The further columns use codes that were errors, so a narrow table's bytes on the wire are as they
were, and a decoder needs no mode. The setting `0x4c570004` tells an encoder that it may use them. The insert count still wraps at 256, so the
encoder now refuses a 129th unacknowledged insert, which the table's size used to rule out. The policy also forgot names past 192, before they could prove
themselves; it now keeps those of the table and the list at hand besides.

Generated apps that take on 62 to 99 names in mid-connection had medians of up to 39%. They, and those with up to 259, are now all under 10%.

**Cost.** A new setting, of 9 bytes in each SETTINGS frame. Towards 0.2.0, which does not send it, wide lists stay as large as they were in 0.2.0. A row of the table takes 68 bytes and not 36,
which is about 1 KiB for a table of 25 names. The decoder's memory bound rises with the slots. Processor time was not measured.

**Tests.** In `apps`: `many_cookie_lines_are_all_kept`, `lists_with_more_names_than_a_narrow_table_has_columns_stay_small` and
`lists_stay_small_when_many_names_come_later`. `agreement::blocks_of_a_wide_table_arrive_exactly` delays, reorders and resets them.
