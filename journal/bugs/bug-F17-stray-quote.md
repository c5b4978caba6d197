# F17: One quote hid the later rows of an export

The operator tester found it. In an export with tabs, a note began with `"`. The later rows became part of that note, and
their payments were freed.

**Cause.** CSV's quoting was applied to tabs, and the CSV library by design never reports a quote that stays open.

**Fix.** Tabs and bars have quoting only if the heading is quoted. In CSV, each row's fields are quoted again and must give
the row's bytes. A stray quote that a later one closes by chance passes that check, and is caught by the search of F14.

**Cost.** A spreadsheet's tab-parted file with a quoted `body` is refused. Time was not measured.

**Test.** `doubts::a_stray_quote_hides_no_row`.
