# The console mislabelled two figures, and left sections empty

**Found by** a tester (a model), in a browser on nine nodes.

| Symptom | Cause | Fix |
|---|---|---|
| "Written 2.4 MiB/s" while every PUT was refused | The counter is of payload bytes as they arrive, so that a slow upload shows while it runs | The tile is called "Received" |
| "Objects: 30" for 6 objects with 24 noncurrent versions | The figure is the sum that a quota counts | The tile gives both numbers, and the column is called "Objects and versions" |
| Empty sections on a page that was opened during an outage | A section was rendered only from a response | Until it has one, a failed request makes it say "Unknown" |
| The filter `TEAM` did not match `team-00` | The comparison was exact | The filter is lowercased, as bucket names are |
| On a phone, a name of 63 characters pushed every row's numbers off the screen | Cells did not wrap | The name wraps |

"16 more" under the 50 largest buckets is still no link. The filter finds the others.

**Test.** `TestLabelsNameWhatIsCounted`, `TestPageThatIsOpenedDuringAnOutageExplainsEachSection` and `TestFilterIgnoresCaseAndLongBucketNameFitsAPhone`.
