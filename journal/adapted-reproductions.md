# Reproduction scripts that no longer fitted the fixed programs

The independent tests of 0.3.1 left scripts for 132 cases, each with a control that leaves its trigger out. Twelve cases read a format that a fix changed,
or waited for something that a fix prevents. They run as adapted copies. Someone who wrote neither the fixes nor the copies read each one,
and ran six of the scripts against 0.3.1, where all 8 of their cases showed their bug.

| Case | Change | Judgment | Run on 0.3.1 |
|---|---|---|---|
| Wrong metrics with the default `mean` and `std` | It accepts that no version has a metric | A metric must be right or absent. The control must have one | Yes |
| A task name of 64 four-byte characters | It accepts a refusal by `init` | The control is weaker: 50 characters for 63 | Yes |
| An encoder sum that is one site's update | No samples are opened any more, so it observes the residues inside the site processes | It covers all rounds and coordinates, but passes if every sum is withheld, even in the control | Yes |
| A wrapped sum | It skips a withheld sum, and requires released sums of 3 and of 7 sites | As strict | Yes |
| An interrupted rotation that blocks a restore | The trigger reads etcd's log | As strict | Yes |
| An export that goes backwards | Sites skip no manifests, so it repeats the steps five times | Stricter: an outdated export fails too | Yes |
| A sum that is refused for ever | One log line | As strict | No |
| A corrupt address file | The file's name | As strict | No |
| The helper of the masked cases | It returns no samples | No caller uses them | No |

All 132 controls hold on 0.4.2. Four needed a further change: two printed an R² that is now rightly absent, and two scored a custom encoder without `--permit-encoder`.
