# Codes for frequent categories

## Problem

A global head can tell regional patterns apart only through columns such as the country, and it did not. With eight countries in which the risk rises or
falls with the amount, it reached half of the best possible average precision (AP). An embedding starts at 0 under a strong prior, and so gets its gradient
through weights that get theirs through the embedding. The evidence prunes those weights before either grows.

## Options

| Option | Outcome |
| --- | --- |
| Larger steps or a weaker prior on the embeddings | No gain ([real-size-gap.md](real-size-gap.md)) |
| An indicator input for each of 48 frequent values | 0.173 to 0.192 in a prototype. It needs a list of ids in every view, export and ONNX graph, and that list must follow each change of the vocabulary. |
| **Fixed, distinct values in the embedding table** | Chosen. After the first step, the 96 rows with the most curvature get codes of size 1, and a heavy-tailed prior keeps them. No format changes. |

## Results

The network alone, with masked uploads; one run each. `real` has extracts of 100 banks of real size, cohorts of 30, the `full` model, and 400 test frauds at
each of 30 banks. Its global run with codes had random ones of the same size.

| Data | Global head | With codes | Private heads | With codes |
| --- | --- | --- | --- | --- |
| `real-typical-100-100` | 0.169 | **0.182** | 0.227 | 0.227 |
| `typical-112-8` | 0.210 | 0.212 | 0.227 | 0.229 |
| `conflicting-104-12` | 0.091 | 0.094 | 0.136 | 0.138 |
| `irregular-110-8` | 0.206 | 0.201 | 0.201 | 0.191 |
| `irregular-111-8` | | | 0.139 | 0.136 |

A value needs the curvature of about 60 fraud labels: codes for 96 of 200 merchants cost four banks 4% of their AP. The table predates that limit.

Only a global head gets codes. A private head knows its bank's region anyway. Curvature also selects merchants with many false labels, whose codes then
help to fit them; leaving out rows whose first step is positive gave 0.202 and 0.136 on the last two lines.
