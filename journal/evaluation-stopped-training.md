# One evaluation stopped all training

**Found by** independent tests of "40m" with hourly labels, of the operator's commands, and of privacy budgets.

| How it showed | Cause | Fix |
|---|---|---|
| Three sites with 108,000 held-out rows each, in rounds of 20 s: no version in 200 s after one `admin evaluate` | A site sent nothing before it had scored every row, and began again in each round. Any other error of the scoring declined the round too | The local steps get half of the round's time, and the scoring ends at nine tenths. The update leaves without counts, and the site counts as pending. It keeps its outputs, so `--refresh` continues. 9 versions in 200 s |
| The same would follow if the scoring crashed the sites | The request stayed until a round committed | It fails after two refused rounds. A refusal for the class minimum does not count, because it is routine and bounded |
| Three refused rounds took a site's ε from 2.02 to 2.58 | Each round released the counts again | A round that repeats an unread one reuses them, as it does the training's sums. The training's sums are also reused when the request starts or fails, which the first fix missed: its end cost one more round, from 2.02 to 2.20 |
| A second request dropped an interrupted one without a word | The coordinator keeps one request | A request for another tagged version is refused meanwhile, and one for the same version joins the pending one, so no budget pays twice |
| After `admin pause` the command printed a refusal, but the sites evaluated later | One message served both cases | It says that the request stays in force |

`tests/admin/test_evaluation_requests.py` has a test for each, and `tests/model/test_repeated_release.py` one for the training's sums.

| Option that lost, by reasoning | Why |
|---|---|
| Score a sample of the subjects | Large sites would weigh less than their rows, and a weight that corrects this raises a subject's bound |
| Score in a background thread between rounds | Loading an encoder seeds the generator that dropout uses, and the held-out features would stay in memory |
| Repeat the request until no site is pending | Every repetition costs each budget 7.5% |
| Fail at the first refusal | A failover can lose a round's key holders, and the request is to survive one |

**Cost.** A site keeps 4 bytes for each held-out row and output until its data changes. An outage of the sites that refuses two rounds now ends a request. `RoundRecord` and the status have a new field each.

**What remains.** Each attempt reads the held-out events again, so a site whose read alone outlasts a round stays pending.
