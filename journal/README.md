# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Figures are those of their time;
[docs/](../docs) has the current ones. [bugs/](bugs/README.md) has one file for each cause of a bug.
The authors, and the testers and reviewers that they name, are language models.

## Learning

- [The default algorithm](default-algorithm.md)
- [A second-order default with a model of the label noise](second-order-default.md)
- [Making variance reduction pay](variance-reduction.md)
- [Measuring drift and churn](drift-and-churn.md)
- [The comparison with federated XGBoost](xgboost-comparison.md)
- [The fraud model: architecture, batches and speed](fraud-model.md)
- [Private heads that stay private](private-heads.md)
- [Ranking suspect labels](label-errors.md)
- [Small consortia in long runs](overfitting.md)
- [A joint search over the default's options](joint-search.md)
- [The model's quality after the fixes to its weights and its stop](model-after-fixes.md)
- [Stages, and an evaluation that decides the delivered model](evaluation-stage.md)
- [The gap to pooled clean labels at real size](real-size-gap.md)
- [A network for large consortia](large-consortia.md)
- [Fewer rounds for a large consortium](fewer-rounds.md)
- [Shared boosted trees](shared-trees.md)
- [Screening the columns of wide tables](screening.md)
- [Warm starts that restart or freeze](warm-start-restarts.md)
- [Daily retraining of a large consortium](daily-fine-tuning.md)
- [Quality on small banks and public data up to 8324d74](earlier-quality.md)
- [Ending or extending the trees by their held-out gain](tree-gain-test.md)
- [The slow rounds after the network's training](stage-tails.md)
- [The mixture of the network and the shared trees](mixture.md)
- [Codes for frequent categories](category-codes.md)

## References and baselines

- [The references that define the gap](references.md)
- [The baseline](baseline.md)
- [Implementing and tuning the baselines](baselines.md)
- [Reproducing FedNest on MNIST](mnist-reproduction.md)
- [The comparison of methods in release 8a9433c](first-release-comparison.md)
- [The synthetic consortium](synthetic-data.md)

## Tables

- [Reading every row, and every value one way](table-reading.md)
- [Sampling rows from 2-80M-row tables](row-sampling.md)
- [Contributing before the table is indexed](first-sample.md)
- [Distinct rows from whole tables](distinct-rows.md)
- [An index in proportion to the new rows](incremental-index.md)
- [One scaling from summed histograms](feature-scaling.md)

## Uploads and downloads

- [Fewer bytes to a useful model](upload-size.md)
- [Sparse uploads](sparse-uploads.md)
- [Norm limits](norm-limits.md)
- [Codec speed](codec-speed.md)
- [Download compression](download-compression.md)
- [Views as deltas](view-deltas.md)
- [Where bytes are counted](byte-metering.md)

## Runs and rounds

- [A run is a stored spec](run-specs.md)
- [A scheduler apart from each run's round machine](scheduler-and-round-machine.md)
- [The round protocol](protocol.md)
- [Three round trips for a round](round-path.md)
- [From the last upload to the next assignment](round-tail.md)
- [The servers' sequence in a masked round](commit-sequence.md)
- [From the commit to the last merged upload](round-delivery.md)
- [Which banks to select, how many, and when](selection.md)
- [Health as progress, for aggregators and rounds](aggregator-health.md)
- [One connection for a bank](bank-connection.md)
- [How a bank chooses and leaves an aggregator](bank-routing.md)
- [A bank catches up at each start](bank-catch-up.md)
- [Many runs in one deployment](run-service.md)
- [Several runs at one leader](concurrent-runs.md)
- [Several runs at an aggregator](aggregator-runs.md)
- [A client that follows every run](following-client.md)

## Replication

- [Opaque entries in the replicated log](opaque-log-entries.md)
- [Storing the state on a majority](blob-replication.md)
- [State as a snapshot plus deltas](state-deltas.md)
- [A commit in one round trip](one-round-trip-commit.md)
- [Choosing the leading replica](leadership.md)
- [The edges of replication](edges-of-replication.md)
- [Replacing a slow leader](slow-leaders.md)
- [Recovering from wiped and rolled-back disks](recovery-gate.md)
- [Restarting a replica while another is down](restart-witness.md)
- [One log with a stream for each run](log-streams.md)
- [A start that does not read the whole history](bounded-start.md)

## Security

- [Certificates and bundles](certificates.md)
- [Revocation and signed rounds](revocation.md)
- [Hiding fraud labels](label-privacy.md)
- [What observers inferred, in figures](leakage-measurements.md)
- [Secure aggregation: masking between two parties](secure-aggregation.md)
- [Masking: secure aggregation with the coordinators as key holders](masking.md)
- [The key holders on the cluster](key-holders.md)
- [Fixed groups in the leader's selection](selection-groups.md)
- [Whether masking costs availability](masked-availability.md)

## Speed

- [The main job](main-job.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The edges of aggregation](edges-of-aggregation.md)
- [The roofline of a round on the reference network](round-roofline.md)
- [Fan-in: from the last upload to the served state](fan-in.md)
- [Fan-out: serving one view to many banks](fan-out.md)
- [The cost of one masked contribution, and of its view](contribution-cost.md)
- [Server memory: page faults and the garbage collector](server-memory.md)
- [No compilation on the default path](cold-start-compilation.md)
- [The cost of a bank's round](bank-round.md)
- [Taking a bank's work off a round's critical path](bank-critical-path.md)
- [A bank's computation between its grant and its upload](bank-computation.md)
- [The main job and no-op rounds on one machine](one-machine.md)
- [A bank's start, and the serial parts of a local run](bank-start.md)
- [The two ends of the main job, and the banks' background work](start-and-export.md)
- [The measurements of release 8a9433c](first-release-performance.md)
- [Thousands of banks that connect at once](handshakes.md)

## Using and operating

- [Exporting and explaining a model](model-export.md)
- [The cost of a following client's export](export-cost.md)
- [Comparing models at a bank](evaluate.md)
- [What monitoring concludes, and from what](monitoring.md)
- [The systemd units](systemd.md)
- [The local cluster](local-cluster.md)
- [The operator's commands for runs and versions](operator-commands.md)
- [Thresholds, reasons, and raw text in ONNX](alerts.md)
- [Scoring one row, and 80M rows](scoring-speed.md)

## Checking

- [The audit](audit.md)
- [Independent check of the promises](independent-check.md)
- [Fault injection](fault-injection.md)
- [Simulating the protocol](protocol-simulation.md)
- [Simulating the real replication code](consensus-simulation.md)
- [Design review](design-review.md)
- [Thirty simulated days](thirty-days.md)
- [How often a retraining promotes a worse version](retraining-property.md)
