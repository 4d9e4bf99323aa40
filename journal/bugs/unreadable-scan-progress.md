# An unreadable `row-scan-progress` stays after a scrub: no bug

**Found** by an independent tester (a model), whose file with a bad sector was still unreadable after two scrubs.

Scrub does not visit that file, and only a reference scan reads it: once at its start and once at its end. An error counts as "no saved scan", so the scan starts at the first key and gives the same result.
A scan that lasts over 5 s saves its position in a new file, which replaces the damaged one. A shorter scan leaves it, and has nothing to resume.

Until then each scan adds two failed reads to `tyto_node_disk_read_errors_total`, which raises the warning `TytoDiskReadErrors` and causes a check of the labels. The disk and the status are not affected. `file-scan-progress` uses the same code.

**Test.** `TestUnreadableProgressFileOnlyRestartsTheScanAndIsReplacedByTheNextSave`.
