# Bugs

Each file records one cause: the symptom, the fix, what was rejected, and the test. The files are grouped by the area of their tests.
The testers, reviewers and developers that they name are language models. [docs/known-issues.md](../../docs/known-issues.md) lists the bugs that are open.

## Tables

- [One added row moved the held-out rows](added-row-changes-id-column.md)
- [After an append, a `touch` left only the appended rows in the index](appended-part-stands-for-file.md)
- [One merchant was two categories in a CSV file with backslash escapes](backslashes-unescaped-by-row.md)
- [An appended or shifted column moved the held-out rows](changed-column-moves-held-out-rows.md)
- [After one marker, a following client ignored every table without one](deleted-marker-never-forgotten.md)
- [`predict` failed on category columns in several row groups](dictionaries-overflow-sample.md)
- [Two extra columns with one name stopped a client](duplicate-extra-column.md)
- [A run with other columns accepted an emptied table](emptied-table-under-another-schema.md)
- [`export` during a table rewrite deleted the running client's cache](export-deletes-client-cache.md)
- [A client without a cache fitted its head to a half-written table](first-index-of-half-written-table.md)
- [`12.501` in a text column of a Parquet file was read as a fraction](grouped-numbers-in-parquet-text.md)
- [The final head was fitted to replaced tables](head-from-previous-rows.md)
- [A table of only a header replaced a client's rows](header-replaces-rows.md)
- [The id column of the held-out split changed](held-out-id-column-changes.md)
- [Nine tenths of the held-out rows moved](id-column-changes.md)
- [An added row changed the id column after a lost cache](id-column-follows-added-rows.md)
- [One index without the id column changed the held-out rows for good](id-column-forgotten.md)
- [Ids that were rounded to 7 to 15 digits were accepted](ids-rounded-by-printf.md)
- [Ids that float64 had rounded were accepted if they looked like integers](ids-rounded-to-whole-numbers.md)
- [Joiners and direction controls made two categories of one](joiners-split-categories.md)
- [Ids, amounts and times were misread without a message](misread-ids-and-amounts.md)
- [A bank without training rows scored every row as a fraud](no-training-rows-score-as-frauds.md)
- [Banks and test tables were left out without a message](omitted-banks.md)
- [Ordinary tables were refused, or gave a traceback](ordinary-tables-refused.md)
- [An invalid table stopped a client after a restart, or in mid-run](restart-with-invalid-table.md)
- [A growing training table that lost an old file blocked the final head](rolling-table-blocks-final-head.md)
- [One amount of 100,000,000 made the null code 99,999,999 a number](round-amount-hides-null-code.md)
- [Ids that float64 had rounded were accepted as `9276000000168504.0`](rounded-ids-with-zero-fraction.md)
- [Rows were lost, read twice, or invented](rows-lost-or-read-twice.md)
- [Small banks all reserved the same frauds for the stop](same-stopping-rows-at-all-banks.md)
- [The sample cache was trusted](sample-cache-unchecked.md)
- [A sorted table was represented by its first rows](sorted-tables.md)
- [One category was two](split-categories.md)
- [Some subtotals were scored, and one purchase was refused](subtotal-variants.md)
- ["The table is complete" was guessed from clocks](table-completion-guessed-from-clocks.md)
- [The id, the time and the text format of a table were guessed](table-metadata-guessed.md)
- [A UTF-8 file was read in the declared 8-bit encoding](utf-8-under-a-declared-encoding.md)
- [The rows of a deleted file returned in the final head](withdrawn-rows-return.md)
- [One timestamp was several categories](zoned-timestamp-category.md)

## The model

- [An appended category deleted the trees, and that version was promoted](added-column-drops-trees.md)
- [The baselines predicted a small part of the frauds](baselines-miscalibrated.md)
- [bfloat16 miscalibrated a model without numeric columns](bfloat16-without-numeric-columns.md)
- [Calibration made a strong bounded column constant](bounded-column-made-constant.md)
- [Each row of a burst counted as a fraud of its own](bursts-counted-as-frauds.md)
- [The census's error decided how much a run overfitted](census-error-overfits.md)
- [A proposal that was far better than its parent could get only half the weight](clipped-gains-tie.md)
- [The trusted correction changed a bank's fraud rate](correction-shifts-fraud-rate.md)
- [A custom model's validation loss read the evaluation rows, and was 0 if not measured](custom-model-validation-loss.md)
- [One hour of final rows set the whole reporting curve](delay-curve-from-few-final-rows.md)
- [The dense layers can overfit late in a run](dense-layers-overfit-late.md)
- [A stored run was misread after its custom model's file was edited](edited-custom-model.md)
- [An enriched trusted table multiplied the scores](enriched-trusted-table.md)
- [A row's entity statistics contained its own label](entity-statistics-contain-own-label.md)
- [Rows with equal features were held out wrongly, in two ways](equal-rows-held-out-together.md)
- [Every upload of an ordinary run counted as clipped](every-upload-counted-as-clipped.md)
- [An extended run was promoted on a comparison of its networks alone](extension-compared-by-network.md)
- [FedNest memorized the trusted frauds of a small consortium](fednest-memorizes-trusted-frauds.md)
- [Few trusted frauds misled the new error model](few-trusted-frauds-mislead-error-model.md)
- [A full vocabulary took no new value](full-vocabulary-never-changes.md)
- [At real size, a global head is below each bank alone (open)](global-head-below-its-reference.md)
- [A time column and late labels collapsed the scores of new rows](late-labels-collapse-scores.md)
- [The likelihood confuses frauds and label errors (partly open)](latent-classes-confused.md)
- [Categories with equal fraud rates got very different scores](low-risk-scores-scatter.md)
- [Segments and sources were merged, and an unseen segment got another's head](merged-segments.md)
- [The mixture round closed without the only large bank, and the run discarded its trees](mixture-misses-large-bank.md)
- [Timestamps of one day lost their signal](narrow-columns.md)
- [A gradient of nearly 0 skipped the first training rounds](only-segment-skips-a-round.md)
- [A private head was fitted to rows that the encoder had memorized](private-head-fits-memorized-rows.md)
- [A private head learned the label errors of its bank as frauds (open)](private-head-learns-label-errors.md)
- [A custom model with constrained parameters could not start](probe-stops-constrained-model.md)
- [An unedited custom model with functional dropout was refused](random-model-refused-as-edited.md)
- [A rare null code was read as a number](rare-null-code.md)
- [Two tree sums gave an absent bank's fraud count](repeated-hessian-totals.md)
- [A retraining forgot what an absent bank had taught](restart-forgets-absent-bank.md)
- [A restart forgot which merchants were new](restart-forgets-new-merchants.md)
- [The round after a restart was lost](restart-overflows-masked-sum.md)
- [A resumed run of 8a9433c went on revealing labels](resumed-run-reveals-labels.md)
- [Rounding decided the priors of a plain run, and whether a head believed its labels](rounding-flips-fits.md)
- [The banks' secret factors decided whether a run of 8324d74 grew trees](secret-factors-decide-trees.md)
- [The server's step overshoots, and the run stays with swapped classes (partly open)](server-step-overshoots.md)
- [Concurrent merges shared one BLAS thread limit](shared-blas-limit.md)
- [Errors that sources share were learned as frauds (open before convergence)](shared-errors-learned-as-frauds.md)
- [Skewed counts were limited like time columns](skewed-counts-taken-for-times.md)
- [A bank with 20 noisy fraud labels lost up to half of its average precision](small-bank-gets-weak-prior.md)
- [One source for each channel hid most frauds](source-tied-to-channel.md)
- [The source weights did not fall with a source's noise](source-weights-ignore-noise.md)
- [A custom model with `nn.Embedding(sparse=True)` failed](sparse-embedding-fails.md)
- [The stop delivered a nearly initial model](stop-delivers-early-round.md)
- [An export of 8a9433c loses categories whose spelling has changed](stored-export-loses-categories.md)
- [A stored run of 8a9433c exported other scores](stored-run-scores.md)
- [Category tables overfitted late in a run](tables-overfit-late.md)
- [The tests starved each other of processor time](tests-oversubscribe-cores.md)
- [Five tests were changed after they failed, with no independent check](tests-weakened-after-failing.md)
- [A training table with one label gave wrong fraud rates](training-table-with-one-label.md)
- [Large banks memorized their trusted rows](trusted-rows-memorized.md)
- [With very uneven banks, 16,500 fraud labels counted as a few hundred](uneven-banks-undercounted.md)
- [The audit of a warm start depended on the string hash seed](view-depends-on-hash-seed.md)
- [A warm start from 8a9433c discarded a custom model's embedding tables](warm-start-discards-custom-table.md)
- [A warm start from a plain export dropped the values of banks that missed round 1](warm-start-drops-absent-values.md)
- [A warm start from 9d71605 keeps its shared null codes and its spellings](warm-start-keeps-encoding.md)
- [A warm start could end below its export](warm-start-with-fewer-banks.md)
- [One bank's wrong validation table lowered every bank's precision](wrong-trusted-table-spreads.md)

## Exports, scores and explanations

- [A real amount was read as null](amount-read-as-null.md)
- [`12.500` was read as a fraction without evidence](assumed-decimal-point.md)
- [`current` kept a head that had been fitted again](current-keeps-replaced-head.md)
- [A bank could not export the current version after 16 later runs](current-version-not-served.md)
- [A running client kept a damaged export as `current`](damaged-current-stays.md)
- [An empty numba cache file failed a run](damaged-kernel-cache.md)
- [`evaluate --data` scored a model of 9d71605 on rows that it had fitted](evaluation-on-fitted-rows.md)
- [`explain` cleared a rule source and blamed exact sources](explain-clears-rule-source.md)
- [`explain` blamed the exact labels of a down-sampled table](explain-downsampled-table.md)
- [`explain` described a half-written table](explain-reads-partial-table.md)
- [`explain` blamed exact labels for undeclared down-sampling](explain-undeclared-downsampling.md)
- [`explain` printed error rates that the evidence does not determine](explain-unidentified-rates.md)
- [After a rollback within one run, `export` gave the withdrawn version](export-ignores-rollback.md)
- [A custom model that was installed later was trained and never exported](export-server-lacks-custom-model.md)
- [A network of one day's rows replaced one of 40 days' rows](few-rows-replace-current-version.md)
- [`evaluate` paired scores by position if the ids differed in case](id-case-pairs-by-position.md)
- [`predict --key` refused a label column with nulls](label-as-key-refused.md)
- [The ONNX graph took `CAFÉ` for another category than `café`](onnx-reads-other-letters.md)
- [`status` judged a run by another run's timeout](other-run-judged-by-wrong-timeout.md)
- [Outputs replaced inputs, links and pipes](outputs-replace-inputs.md)
- [Other users and older runtimes could not read the outputs](outputs-unusable-by-other-programs.md)
- [Reasons printed bytes literals, and named unknown segments](reasons-misspell-values.md)
- [Repeated warm starts on the same rows lost quality](repeated-warm-starts-overfit.md)
- [A scorer stayed on a rolled-back version after one failed read](scorer-forgets-failed-load.md)
- [The scorer read row labels as values](scorer-reads-mapping-keys.md)
- [`evaluate --scores` named the worse model as better](scores-rounded-to-float32.md)
- [Damaged files changed scores without an error](stored-bytes-trusted.md)
- [A warm start across algorithms delivered a damaged model](warm-start-algorithm.md)
- [`--model full` with a small warm start trained the small model](warm-start-model-size.md)
- [Written tables had one column, formulas or a traceback](written-tables.md)
- [One wrong time made every row an alert](wrong-time-counts-days.md)

## Rounds, the budget and connections

- [An aggregator that was started from a shell ran out of file descriptors](aggregator-descriptor-limit.md)
- [The budget restarted with each run](budget-restarts-with-each-run.md)
- [Preflight, reconnections and duplicate processes escaped the budget](bytes-outside-the-meter.md)
- [A client with a full disk printed tracebacks and named no directory](client-with-full-disk.md)
- [`pause` and `revoke` waited for a merge that hung](commands-wait-for-hung-merge.md)
- [Copying renewed certificates could end a running node](copying-certificates-ends-node.md)
- [Cut-off and stalled uploads were undercharged](cut-off-uploads-undercharged.md)
- [A restarted bank got no work until the attempt timed out](decline-outlives-its-process.md)
- [A bank that declined for lack of budget never got its payload's outcome](declined-payload-gets-no-outcome.md)
- [An aggregator kept the proof of a directive that it had ignored](deposed-leader-replaces-proof.md)
- [A leader kept the arrays of every ended run](ended-runs-stay-in-memory.md)
- [A bank's export added a missing bank without a name to the status](export-adds-nameless-bank.md)
- [An extended run stalled at an aggregator that had restarted first](extended-run-has-no-challenge.md)
- [A bank kept returning to a path that ended its connection during each upload](failback-after-lost-uploads.md)
- [A bank kept returning to an aggregator that its uploads did not reach](failback-to-cut-uplink.md)
- [A bank that raised `min_bank_count` stalled a round for three timeouts](forbidden-payload-stalls-round.md)
- [One bank's full meter made the others upload again and again](full-meter-wastes-other-banks.md)
- [A lower timeout released open grants early](grant-expiry-follows-settings.md)
- [A lost disk forgot a bank's handshakes (open below 6.5 MB an hour)](handshakes-forgotten-with-disk.md)
- [A bank's final head was fitted on the provisional index](head-fitted-on-first-index.md)
- [A hedged download failed an assertion](hedged-download-has-two-winners.md)
- [A built-in model's hung computation kept its bank from all runs](hung-built-in-model-keeps-bank.md)
- [An aggregator whose latency rose was left out, but kept its banks](lagging-aggregator-keeps-banks.md)
- [A delayed `model promote` returned every bank to an older version](late-promotion-undoes-new-version.md)
- [The leader decided whether a bundle's own run was masked](leader-decides-own-run-is-plain.md)
- [After a pause of the leader, a bank uploaded twice](leader-pause-made-an-aggregator-lag.md)
- [Healthy leaves were suspended as slower than the root](leaves-suspended-for-the-tree.md)
- [Busy aggregators were suspended one after the other](loaded-aggregators-suspended.md)
- [A run's long timeout kept its lost grants in every run's budget for days](lost-grant-outlasts-other-runs.md)
- [One lost packet could take a distant aggregator for dead](lost-packet-ends-distant-link.md)
- [Downloads and waits for budget outlasted their round](obsolete-work-not-cancelled.md)
- [A fault of one run ended every leader, or the run for good](one-run-ends-the-service.md)
- [A bank stayed with an aggregator that it could hear but not reach](one-way-cut-holds-bank.md)
- [Open grants stalled a run after a clean stop](open-grants-after-clean-stop.md)
- [An open round or a stored seal outlived the members, quorum and keys it was made under](open-round-outlives-its-settings.md)
- [After two merges had overlapped, later ones ran on all threads of BLAS](overlapping-merges-lose-blas-limit.md)
- [Two modified banks voided every masked round](partial-envelopes-void-rounds.md)
- [A head of a partial table stayed until the next start](partial-head-until-restart.md)
- [A paused bank delayed an evaluation round by 18 s](paused-bank-delays-evaluation.md)
- [A proxy password outside Latin-1 crashed the client](proxy-password-outside-latin1.md)
- [A pulled sum of the first masked round was always refused](pulled-masked-census-refused.md)
- [An unauthenticated connection could hold 2 MB for 20 s](queued-connections-hold-memory.md)
- [Refused handshakes delayed a bank for minutes](refused-start-delays-bank.md)
- [A repeated `model rollback` went back two versions](repeated-commands.md)
- [Earlier predictions stayed when the test table was being replaced](replaced-test-table.md)
- [A restarted bank went back to the rounds of restored coordinators](restarted-bank-forgets-round.md)
- [A restarted bank never caught up](restarted-bank-never-catches-up.md)
- [Each restore of a bank's directory renewed the allowance of `preflight`](restored-meter-ignores-copy.md)
- [On slow disks, a revocation stopped all aggregators at once](revocation-blocks-aggregators.md)
- [A revoked certificate spent the budget of the readmitted bank](revoked-certificate-spends-budget.md)
- [A starting replica accepted revocations from a revoked coordinator](revoked-coordinator-revokes-members.md)
- [A round without a sum was committed empty, and counted](round-without-sum-counts.md)
- [Banks paid for a second upload after the leader's quick restart](second-upload-after-failover.md)
- [Servers assumed too much about their hosts](servers-and-their-hosts.md)
- [Stalls of the run service and its clients](service-limits-and-hangs.md)
- [Slow banks were rarely or never merged](slow-banks-starved.md)
- [With slow name lookups or a long round trip, a bank never learned which aggregator is near](slow-lookups-hide-distance.md)
- [A slow uplink of an aggregator deposed the leader in every round](slow-uplink-deposes-leader.md)
- [A bank spent its budget on one stale payload](stale-payload-resent.md)
- [Stale payloads filled a sum until it overflowed](stale-payloads-overflow-sum.md)
- [A bank that started before the coordinators used up its start reserve](start-order-uses-up-reserve.md)
- [An aggregator's statement could exceed one write to etcd](statement-exceeds-write.md)
- [A status request stopped the leader's rounds](status-blocked-the-leader.md)
- [`run submit` accepted a run whose first upload cannot fit the budget](submitted-run-exceeds-budget.md)
- [A half-written test table was scored, and a growing training table blocked the client](tables-that-keep-changing.md)
- [A leader that could not dial its only aggregator retried one sum forever](undialable-aggregator.md)
- [An unlisted aggregator, or an invalid sum, ended the leader's process](unlisted-aggregator-crashes-leaders.md)
- [An upload that spanned a pause crashed its aggregator](upload-across-a-pause.md)
- [An upload within a small budget was refused](upload-counted-twice.md)
- [An upload without a verdict could stop a masked round](verdict-that-never-arrives.md)
- [An aggregator that made rounds outlast their timeout was never suspended](very-slow-aggregator-not-suspended.md)
- [A running bank trained on a view that mixed two histories](view-of-lost-round-kept.md)
- [After the loss of an aggregator, hundreds of whole views filled the others' links](whole-views-fill-the-link.md)
- [With 10,000 columns and a cohort of 1,024, round 1 deposed two leaders](widest-round-blocks-servers.md)
- [A bank that lost its state was counted as a new bank](wiped-bank-counted-again.md)
- [A masked sum that had wrapped around was merged](wrapped-sum-merged.md)

## Replication and recovery

- [A restore from `abandoned/<number>` did not start, and then admitted a revoked bank](abandoned-copy-is-no-backup.md)
- [One replica from an abandoned history erased the later rounds](abandoned-history-erases-rounds.md)
- [Two replicas of three waited for a blob that both had noted as lost](absent-note-ignored-at-start.md)
- [One damaged record crashed every start on a file system without hard links](archive-needs-hard-links.md)
- [The audit could not recompute some rounds of upgraded runs](audit-of-upgraded-runs.md)
- [A backup listed a finished run, but lacked its model](backup-lacks-finished-run.md)
- [A backup of a follower lacked the view of a second run](backup-lacks-other-runs-blobs.md)
- [A backup without `mirror.sqlite-wal` lost records when it was restored](backup-without-wal.md)
- [A bank exported the old last round of an extended run](bank-exports-round-before-extension.md)
- [After a restore, banks kept the lost version and refused the schedule's run](banks-ignore-restored-catalog.md)
- [A seed with blocked etcd ports gave no cause](blocked-etcd-ports-have-no-cause.md)
- [A lost directive lost the catalog for good](catalog-sent-once.md)
- [A changed list of coordinators lost committed rounds](changed-coordinator-set.md)
- [A replica whose proposals were lost kept the others from leading](claim-behind-one-way-link.md)
- [Two replicas without a link started generations against each other forever](competing-seeds.md)
- [A zeroed sector of the mirror, or one digit in the log, crashed every start](damaged-file-crashes-replica.md)
- [A deposed leader made the aggregators discard their uploads](deposed-leader-discards-uploads.md)
- [A directory in `blobs/` was a storage failure](directory-among-blobs.md)
- [A distant follower never caught up while masked rounds committed](distant-follower-never-catches-up.md)
- [An emptied coordinator could take a stored run for one that it had helped to begin](emptied-replica-misses-round-zero.md)
- [Emptying the state directories lost the key of a warm start](emptied-state-loses-category-key.md)
- [With equally slow disks, the leader handed over](equal-disks-cause-handover.md)
- [A leader's own traffic made it look remote, and it handed over](equal-links-cause-handover.md)
- [`export` and `status` followed an abandoned history against the majority](export-prefers-abandoned-history.md)
- [One damaged commit log crashed `export`](export-with-damaged-log.md)
- [One damaged file or hung disk at the seed blocked the healthy majority](faulty-seed-blocks-majority.md)
- [After a change of `[retention]`, replicas were "fetching 9 blobs" forever](fetching-pruned-blobs.md)
- [A member's election timeout stopped commits when the links became slower](fixed-election-timeout.md)
- [A distant follower fell behind in bursts](follower-waits-for-omitted-write.md)
- [A forced history had no majority before its first leader](forced-history-without-majority.md)
- [One replica on the directory of an earlier trial erased the run](foreign-directory-erases-run.md)
- [A key holder's reads kept a slow follower from promising](holder-reads-starve-promise.md)
- [A test of in-process replicas failed when its leader handed over](in-process-replicas-hand-over.md)
- [One lagging replica of an earlier release continued the run alone](lagging-replica-runs-alone.md)
- [A set of seven coordinators could be cut to three](large-set-cut-down.md)
- [The election ignored which replicas the aggregators reach](leader-ignores-aggregator-reach.md)
- [A leader went on after its sender tasks had failed](leader-outlives-its-senders.md)
- [The leadership alternated between two replicas that no aggregator reached](leadership-alternates.md)
- [Process tests took a stall of the machine for a fault of the product](load-acts-as-a-second-fault.md)
- [A round trip of 1.2 s between the coordinators stopped commits](long-round-trips-stop-commits.md)
- [A coordinator did not start in some environments, and did not say why](member-start-depends-on-environment.md)
- [A seed with a newer etcd kept the others out](newer-etcd-seed-blocks-run.md)
- [The next run's bundle overwrote the only copy of the category key](next-run-overwrites-category-key.md)
- [One noisy probe ended a healthy leader's epoch](one-probe-causes-handover.md)
- [A replica answered a request whose sender had been revoked meanwhile](open-request-of-revoked-replica.md)
- [The override had no effect on a damaged seed](override-ignored-for-damaged-seed.md)
- [The override does not give up a round without an intact copy](override-waits-for-damaged-round.md)
- [A run went on after `pause` had answered](pause-lost-with-its-request.md)
- [A pause of the seed delayed commits by a further 30 s](paused-seed-waits-for-export.md)
- [Two planted bugs of the consensus simulation were caught only by chance](planted-bugs-caught-by-chance.md)
- [Probes and downloads took slow links from the commits](probes-and-downloads-fill-slow-links.md)
- [A joining replica removed the member of another that had just joined](promoted-member-removed.md)
- [A reader of a running replica's log took half a record for a record](reader-splits-growing-line.md)
- [A replica served before it had the archive](replica-serves-before-its-archive.md)
- [A restarted replica served without a blob whose only holder had just become unreachable](replica-serves-without-retained-blob.md)
- [The replica set of an older state directory was guessed](replica-set-inferred.md)
- [A restored state directory passed for the original](restored-directory-reuses-inodes.md)
- [A restored run never committed again, and `status` blamed missing banks](restored-run-blames-missing-banks.md)
- [A follower that returned from a partition stopped all commits](returning-follower-stalls-commits.md)
- [Two replicas that returned after an override did not rejoin](returning-replicas-block-each-other.md)
- [A run that killed its leader did so at every leader, without end](run-kills-each-leader.md)
- [Nothing told one run from the next](runs-without-identity.md)
- [A part of a large seal was taken for a reference](seal-part-taken-for-reference.md)
- [A seed that lacked one old blob and one link blocked all replicas](seed-waits-for-retained-blob.md)
- [One silent connection between replicas stopped commits for a minute](silent-connection-stalls-commits.md)
- [`simulate --output` overwrote a deployment's bundles](simulate-overwrites-bundles.md)
- [One slow disk kept all replicas from starting a generation](slow-disk-blocks-new-generation.md)
- [Slow Raft elections ended one generation after another](slow-elections-end-generations.md)
- [Slow name lookups keep replicas out (partly fixed)](slow-lookups-keep-replicas-out.md)
- [Slow servers were taken for dead ones](slow-taken-for-dead.md)
- [A follower dropped its only copy of an acknowledged state](staged-state-dropped.md)
- [A test emptied an aggregator that had not started yet](test-deletes-state-too-early.md)
- [A round waited for twelve fsyncs](twelve-fsyncs-a-round.md)
- [With two of five replicas down, two overlapping restarts stopped commits](two-restarts-of-five.md)
- [An unfinished run was taken for the next one, whose warm start had the same path](unfinished-run-ignores-new-warm-start.md)
- [`finished_runs` deleted the states of unfinished runs](unfinished-runs-expired.md)
- [No replica of five could rejoin while a dead one's host name did not resolve](unresolvable-member-blocks-join.md)
- [Replicas that were upgraded before round 1 waited for each other](upgrade-before-first-round.md)
- [Some deployments of 8a9433c could not go on after the upgrade](upgrade-breaks-stored-deployment.md)
- [A run of an earlier release was taken for the next one](upgraded-run-taken-for-next.md)
- [Another copy of the warm start kept coordinators from leading](warm-start-digest-blocks-failover.md)
- [Two replicas of three waited for the third after plain restarts](witness-forgets-earlier-processes.md)

## Certificates, keys and privacy

- [Added banks moved others to another half of their selection group](added-banks-split-groups.md)
- [A misspelled or deleted key widened a bank's policy](approval-files-fail-open.md)
- [An `[approval]` table refused the masked first run](approval-judges-bundle-stages.md)
- [The child of a warm start added the whole base tables again](base-table-scale-lost.md)
- [`provision` deleted the category key of a run that was still going](category-key-deleted-by-provision.md)
- [The documented change of the category key kept the key](category-key-survives-new-run.md)
- [A tie between two category keys bound the run to either](category-key-tie.md)
- [A damaged `revoked.json` in a state directory stopped every start](damaged-revocation-cache.md)
- [A running dashboard went on trusting a revoked server](dashboard-trusts-revoked-server.md)
- [A deployment trained the baselines with other options than `simulate`](deployed-baseline-options.md)
- [`provision` recommended a new category key for a warm start](new-category-key-for-warm-start.md)
- [A node ran with another node's certificate](node-with-another-certificate.md)
- [The norm checks did not see half the modulus](odd-check-coefficients.md)
- [By default the operator can unmask every upload](operator-knows-masking-keys.md)
- [A readmitted bank's bundle had no category key](readmitted-bank-lacks-category-key.md)
- [`rekey --request` certified the same key again](rekey-accepts-same-key.md)
- [`rekey` wrote an outdated `run.toml` or host](rekey-uses-outdated-settings.md)
- [A restore readmitted a revoked bank](restore-readmits-revoked-bank.md)
- [A restored authority named the earlier category key](restored-authority-names-earlier-key.md)
- [A revocation was lost between two runs](revocation-lost-in-next-run.md)
- [A revoked operator revoked a bank through a replica that was cut off](revocation-through-cut-off-replica.md)
- [`revoke` revoked nothing after the authority was restored](revoke-after-authority-restore.md)
- [`revoke` missed a renewal that no server had seen](revoke-misses-installed-renewal.md)
- [`revoke` missed certificates that a restored registry lacks](revoke-misses-readmission.md)
- [`revoke` missed a new key that no server had seen](revoke-misses-unseen-key.md)
- [`revoke` reported that it had no effect when it had](revoke-reports-no-effect.md)
- [`revoke` missed a later `rekey` if the operator's clock was behind](revoke-with-slow-clock.md)
- [Replacing the category key stopped schedules and warm starts](schedule-keeps-replaced-key.md)
- [A departed bank held the next run's category key](second-departure-keeps-category-key.md)
- [Masked sums of small matrices overflowed](small-matrix-overflow.md)
- [A stored payload bypassed the bank's policy](stored-payload-ignores-policy.md)
- [An undone edit of `[training]` gave the bundles today's defaults](undone-edit-loses-defaults.md)
- [An undone edit overwrote the run's category key](undone-edit-ships-new-category-key.md)
- [The systemd unit could not bind an etcd port below 1024](unit-without-etcd-port-capability.md)

## Audit and monitoring

- [The audit was inconclusive after a bank was added](audit-after-added-bank.md)
- [`audit` reported early reads after a leader was replaced](audit-after-leader-replacement.md)
- [`audit` reported two payloads after `revoke` and `rekey`](audit-after-revoke-and-rekey.md)
- [The audit judged an upgraded run's rounds by later coordinators](audit-after-upgrade-and-new-coordinators.md)
- [`audit` applied the present settings to all rounds](audit-applies-present-settings.md)
- [`audit` blamed round 0 of every large network](audit-blames-large-network.md)
- [`audit` dated a payload by an older grant](audit-dates-payload-by-grant.md)
- [`audit` reported a false merge in the last round of a baseline](audit-depends-on-option-order.md)
- [After a restore, `audit` said that durability held](audit-hides-restored-loss.md)
- [The audit missed lost states and models, and wrong promotions](audit-misses-losses-and-promotions.md)
- [The audit of a correct history stayed inconclusive after a join and replaced disks](audit-needs-log-for-bank-count.md)
- [The audit of a run of e486f15 became inconclusive](audit-of-earlier-encoding.md)
- [`audit` passed without the servers' evidence](audit-passes-without-evidence.md)
- [The audit passed a finished run without its final model](audit-passes-without-final-round.md)
- [`audit` took files that it was not given for lost rounds](audit-takes-missing-files-for-loss.md)
- [The audit blamed correct runs whose leader's log was lost, and passed false metrics](audit-trusts-missing-leader-logs.md)
- [A trained run of 8a9433c was reported as untrained after the upgrade](converted-run-reported-untrained.md)
- [`dashboard` exited if it was started just after `simulate`](dashboard-exits-before-run-exists.md)
- [One declining bank hid the missing ones in `status`](declining-bank-hides-missing-banks.md)
- [`status` called the banks of a diverged run missing](declining-banks-called-missing.md)
- [`status` called a restored run finished](finished-after-restore.md)
- [Quality was shown as current after its only source had left](outdated-quality-shown-as-current.md)
- [A planted commit without peers sometimes had a majority](planted-commit-has-majority.md)
- [One lucky catch made a random model better than random](random-model-better-than-random.md)
- [A restart lowered the refusal count after a full disk](refusal-count-after-full-disk.md)
- [The dashboard reported a stall when a wait for budget ended](stall-after-budget-wait.md)
- [`status` did not name lost rounds while the aggregators kept running](status-hides-lost-rounds.md)
- [`status` and the dashboard stated causes and times that they did not know](status-states-unknown-causes.md)
- [`status` took its cache for the present, and one run for the service](status-takes-cache-for-present.md)
- [A working model with tied scores was called untrained](tied-scores-reported-untrained.md)
- [A working model was declared untrained](verdict-without-evidence.md)
- [Conclusions that the evidence did not support](verdicts-without-intervals.md)

## Local runs, tests and others

- [The Python API raised bare `TypeError`s](api-raises-type-errors.md)
- [The audit could not recompute rounds of bf1bf5d](audit-after-changed-rounding.md)
- [The independent check did not always provoke `budget_exceeded`](budget-refusal-not-provoked.md)
- [`export` gave the first run's model after a retraining (fixed)](export-defaults-to-first-run.md)
- [A run with injected faults stalled in the fault proxy](fault-proxy-congestion.md)
- [The independent check missed three of five planted bugs](independent-check-misses-planted-bugs.md)
- [A following client crashed under conda's Python (fixed)](python-without-memfd.md)
- [Tests failed on processes that were exiting, or not yet stopped](racy-process-tests.md)
- [A backup that was copied over a crashed replica never served](restore-over-stale-wal.md)
- [A shared scorer could stay on a version that was rolled back (fixed)](scorer-threads-keep-old-version.md)
- [The tests filled the disk](tests-fill-the-disk.md)
- [An upgrade test read the witness of an earlier pytest run](tests-share-a-witness.md)
