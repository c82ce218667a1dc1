# Bug entries

- [A1: a detailed polygon across the antimeridian selected its outside](a1-polygon-across-antimeridian.md)
- [A10: two monthly datasets could not be compared for one month](a10-single-month.md)
- [A11: 4-day composites had a duration of one day](a11-composite-durations.md)
- [A12: a circumpolar hole kept the pole row and one meridian](a12-circumpolar-hole.md)
- [A13: a halo held the cells beyond a gap](a13-halo-across-gap.md)
- [A14: `regrid` gave one cell twice](a14-repeated-target-cell.md)
- [A15: `stride` before a baseline returned other steps](a15-stride-before-baseline.md)
- [A16: a baseline whose first 28 years were absent was accepted](a16-absent-baseline-years.md)
- [A17: a difference with a clamp was converted with the offset](a17-clamped-difference.md)
- [A18: a cell centre on an acute vertex was left out](a18-acute-vertex.md)
- [A19: a change of label from 00:00 to 12:00 made a day absent](a19-changed-label.md)
- [A2: `gradient` was 1e10 in a pole row with rounding noise](a2-gradient-at-pole.md)
- [A20: gaps of sparse and of refined series were ignored](a20-ignored-gaps.md)
- [A21: `derive` filled the cells outside a polygon](a21-cells-outside-polygon.md)
- [A22: a floating-point flag variable was averaged](a22-floating-point-flags.md)
- [A23: dropping a cyclic column left a hole](a23-cyclic-half-cells.md)
- [A24: `gradient` added a second variable of one name](a24-gradient-name.md)
- [A25: `stride` made a cell 140 degrees wide](a25-stride-beside-gap.md)
- [A26: `convert_units` skipped a second dataset's variable](a26-second-dataset-conversion.md)
- [A27: `track` took the wrong step, or none](a27-track-steps.md)
- [A28: thresholds dropped the packed value at the threshold](a28-packed-thresholds.md)
- [A29: the remedy for directions was refused](a29-prefixed-names.md)
- [A3: `difference` paired each month with the next](a3-months-paired.md)
- [A30: `crop` ignored the target's longitude convention](a30-crop-convention.md)
- [A4: `min_valid_fraction` dropped complete months of 10-day products](a4-dekads.md)
- [A5 = E5: `convert_units` omitted 273.15 after a derived correction](a5-derived-correction.md)
- [A6: a regrid lost the area of cells on the box's edges](a6-area-at-box-edges.md)
- [A7: directions were averaged arithmetically](a7-averaged-directions.md)
- [A8: `rolling_mean` made a constant series vary](a8-mean-of-equal-values.md)
- [A9: a percentile of sums was converted with one offset](a9-median-of-sums.md)
- [The expiry of records removed the attempt of a new job](attempt-of-new-job-removed.md)
- [An audit filled a disk with second copies of an open ingest's shards](audit-duplicates-uploads.md)
- [C1: Dask served one version for another](c1-dask-keys.md)
- [C10, C5, C19 and C23: position files were misread](c10-position-files.md)
- [C12: Python could not send a large query over a slow link](c12-slow-upload.md)
- [C13: a cursor skipped a buffer](c13-cursor-after-exception.md)
- [C14: a kill during the commit of a Zarr output](c14-zarr-commit.md)
- [C15: `to_netcdf` crashed beside xarray](c15-netcdf-lock.md)
- [C16: a printed time did not select its step](c16-fractional-seconds.md)
- [C17: four ordinary uses of the clients failed](c17-small-client-bugs.md)
- [C18: Python clients leaked their sockets](c18-python-sockets.md)
- [C19: a response that ended in its headers was `None`](c19-truncated-headers.md)
- [C2: `nearcut resume` succeeded on an earlier query's output](c2-resume-of-earlier-output.md)
- [C20: an index selected the western neighbour on a very fine grid](c20-fine-grids.md)
- [C21: a valid 65535 read as missing from a NetCDF output](c21-default-fill-value.md)
- [C22: OPeNDAP failed on an int32 variable with two fill values](c22-opendap-widened-fill-value.md)
- [C23: the spread of dates was a date](c23-spread-of-dates.md)
- [C3: means of booleans read as True](c3-boolean-variables.md)
- [C6: concurrent OPeNDAP readers were refused](c6-opendap-request-rate.md)
- [C7: the xarray engine could not read year 0](c7-year-zero.md)
- [C8: OPeNDAP readers got fill values as data](c8-opendap-attributes.md)
- [C9: the console dropped a step at a blank time bound](c9-console-blank-time.md)
- [A gateway served the previous version after a job was shown as completed](completed-job-before-lease-expiry.md)
- [E1: a cut in front of two masks crashed the storage nodes](e1-cut-between-masks.md)
- [E2 = C4: the int64 fill value counted as data](e2-int64-fill-value.md)
- [E3: `hypot` overflowed and underflowed](e3-hypot-range.md)
- [E4: a shared scan decoded another query's overwritten frame](e4-borrowed-frame.md)
- [E6: sign extension set flags](e6-widened-flags.md)
- [E7: a variance depended on the position of an infinity](e7-variance-with-infinity.md)
- [E8: `//` gave a zero of the wrong sign](e8-sign-of-zero-quotient.md)
- [A client gave up after one of three gateways](first-connection-timeout.md)
- [Fused and general members of a scan each read every frame](fused-and-general-members-read-twice.md)
- [The last bits of a spatial reduction depended on placement](fused-tile-leaves.md)
- [H1, W8: a late commit undid a command that had nothing to change](h1-late-commit.md)
- [H10, S15: cancellations that did not hold](h10-cancellations.md)
- [H11: a query waited behind its own abandoned copy](h11-abandoned-copy.md)
- [H13: a regional anomaly series is one task (partly fixed)](h13-regional-anomaly.md)
- [H2, H9: a node denied a version that another had pinned](h2-unpublished-version.md)
- [H3: a client outage of 10 s repeated a whole reduction](h3-undelivered-results.md)
- [H4: a resumed query lost its work in the queue](h4-queued-resumption.md)
- [H5 = S9: a killed filter process failed the query](h5-killed-filter-process.md)
- [H6: a repeated append succeeded before its version was published](h6-unpublished-repetition.md)
- [H7: clients abandoned an advancing reduction](h7-reconnect-progress.md)
- [H8: time means blocked all other large reductions](h8-combiner-backfill.md)
- [New built-in filters replaced registered ones](hidden-registered-filters.md)
- [I1: tripolar grids loaded as regular ones](i1-nominal-axes.md)
- [I10: a zeroed record became the first step](i10-zeroed-record.md)
- [I11: Zarr codecs were refused, and nested keys not found](i11-zarr-codecs.md)
- [I12: removing `_Unsigned` left values unsigned](i12-removed-unsigned.md)
- [I13: the order of files decided whether their types mix](i13-order-of-types.md)
- [I14: a field named `time` made a dataset unqueryable](i14-field-named-time.md)
- [I15: open source files exceeded `--memory`](i15-open-source-files.md)
- [I16: 12-bit integers lost their sign](i16-reduced-precision.md)
- [I17: a file with 3,000 record variables was reported as corrupt](i17-many-record-variables.md)
- [I18: bounds named by a path were dropped](i18-bounds-path.md)
- [I19: three small misreadings](i19-small-misreadings.md)
- [I2: a valid range of another type masked valid cells](i2-valid-range-type.md)
- [I3: absent records became zeros](i3-absent-records.md)
- [I4: a group got another group's coordinates](i4-group-coordinates.md)
- [I5: the forecast reference time dated the values](i5-reference-time.md)
- [I6: the time of day in file names was dropped](i6-time-of-day.md)
- [I7: levels were joined by index](i7-level-labels.md)
- [I8: other statistics and depths joined a series](i8-statistic-and-depth.md)
- [I9, TF5: sources in a directory were left out without a message](i9-omitted-sources.md)
- [An ingest with `--replicas 3` was acknowledged with two replicas](ingest-replica-count.md)
- [The values of a named input depended on the query's box](input-inherited-box.md)
- [An annual mean joined July of a climatology, and a CSV series took 1e20 as a value](input-long-steps-and-fill-values.md)
- [A Python filter turned missing cells into -9.2e18](integer-of-nan.md)
- [Tests that failed now and then](intermittent-ci-failures.md)
- [K20: corrupt shards beside deleted ones were not always repaired](k20-damaged-replicas.md)
- [K20: a gateway of a new cluster could not restart without etcd](k20-first-saved-catalog.md)
- [K20: `test_forked_catalog.py` failed now and then](k20-forked-catalog-test.md)
- [K20: two tests raced with their own faults](k20-signal-races.md)
- [K22: planning built tables before it reserved them](k22-planning-tables.md)
- [K22: TLS peers had no share of the budget](k22-tls-peers.md)
- [K23, K20: the test of shares of the storage link failed under load](k23-storage-link-shares.md)
- [K27, K28: tests that could hide bugs](k27-simulation-exemptions.md)
- [K28: the test of slow links hardly separated a broken transport from a correct one](k28-slow-link-test.md)
- [K8: results might depend on the instruction set](k8-instruction-sets.md)
- [K9: shared scans had two definitions of a dataset's identity](k9-dataset-identity.md)
- [L1: a packed value at a generated histogram edge fell into the lower bin](l1-generated-edges.md)
- [L10: the xarray backend rounded longitudes](l10-lazy-coordinates.md)
- [L11: a derived int64 that equalled the fill value read as missing](l11-derived-fill-value.md)
- [L2: a second `regrid` ignored the box](l2-second-regrid.md)
- [L3: zero counts outside a polygon entered gradients and means](l3-counts-outside-polygon.md)
- [L4: a file name with a start and an end time gave no date](l4-period-in-file-name.md)
- [L5: a replacement in another calendar lost dates without `--replace`](l5-replacement-calendar.md)
- [L6: steps at 12:00 could not be added to a daily dataset](l6-noon-steps.md)
- [L7: a fraction was refused if no cell had a flag](l7-fraction-without-flagged-cell.md)
- [L8: cell bounds were taken for a curvilinear coordinate](l8-bounds-as-curvilinear.md)
- [L9: `to_xarray()` failed for `seconds since start of day`](l9-undated-units.md)
- [LB1: the former host of a moved etcd member added itself](lb1-former-member-host.md)
- [LB2: an empty node adopted a partial restore](lb2-identity-during-restore.md)
- [LB3: `catalog backup` replaced a symbolic link](lb3-backup-link.md)
- [LQ1: the computation id did not cover the tilings](lq1-tiling-identity.md)
- [LQ2: a retry on a smaller node failed an admitted query](lq2-retry-on-smaller-node.md)
- [LQ3: one late quota response let a user exceed the limit of running queries](lq3-late-quota-response.md)
- [LQ4: registered reducers are slow on small nodes (open)](lq4-filter-restarts.md)
- [Maintenance suspended the repair of a substitute's lost files](maintenance-substitute.md)
- [Python wrote files of 199 MB at half the rate of 0.2.0](medium-python-files.md)
- [xarray read a missing `time_of_max` as 1970](missing-time-as-epoch.md)
- [N1: `convert_units` took effect after a later `regrid`](n1-conversion-before-regrid.md)
- [N2: the regrid of a constant exceeded it](n2-regrid-of-equal-floats.md)
- [N3: packed zeros became non-zero at large regrid ratios](n3-regrid-at-large-ratio.md)
- [N4: a large `add_offset` made regrids inaccurate](n4-regrid-with-large-offset.md)
- [A node that could not use etcd kept groups that it did not have](node-without-lease.md)
- [O1: a day-old backup left the cluster degraded](o1-restore-after-expiry.md)
- [O1: a restore's tag kept versions whose files were deleted (partly open)](o1-tagged-expired-versions.md)
- [O10: a blocked disk of the etcd leader made healthy nodes `down`](o10-blocked-leader.md)
- [O11: a node that started before etcd did not wait for an earlier release](o11-mixed-releases.md)
- [O12: an earlier `discard-files` deleted a later append](o12-earlier-discard.md)
- [O13: the first month of a feed lost its last day](o13-first-month.md)
- [O2: a backup from before an append was unreadable a day later (partly open)](o2-backup-before-append.md)
- [O3: a repeated restore chose an older file](o3-repeated-restore.md)
- [O4: the move of an etcd member could not be finished](o4-moved-member.md)
- [O5: a late request of a restore undid later writes](o5-late-restore-request.md)
- [O6: a corrupt etcd member gave stale answers](o6-corrupt-member.md)
- [O6: a corrupt etcd member sent wrong missed events](o6-missed-events.md)
- [O6: a node that reaches only a corrupt etcd member uses its records (open)](o6-only-reachable-member.md)
- [O7, X2: the status missed outages that need an operator](o7-status-of-outages.md)
- [O8: `cluster up --tls` broke a running cluster](o8-tls-on-running-cluster.md)
- [O9, K3: a disk of a lost etcd cluster overwrote its successor](o9-disk-of-lost-cluster.md)
- [Open bugs](open-bugs.md)
- [An outdated gateway refused an ingest because of its catalog](outdated-ingest-refusal.md)
- [Q1: another user's ingest blocked the restore of a deleted dataset](q1-reused-name.md)
- [R1: a drain ended with one intact copy](r1-unverified-drain.md)
- [R10: a restart forgot corrupt shards, and one flipped bit prevented it](r10-restart.md)
- [R11: a long correction never committed in a partial partition](r11-readmission-livelock.md)
- [R12, W16: a disk whose syncs stalled blocked ingests for 300 s](r12-stalled-syncs.md)
- [R13: the files of an open ingest kept one copy](r13-open-ingest-repair.md)
- [R15: duplicates, bare mount points, a failure during a drain, and unknown files](r15-disks-and-drains.md)
- [R16: a large purge failed half-way and stopped all expiry](r16-large-purge.md)
- [R17: a long series could not be ingested onto slow disks](r17-long-series.md)
- [R18: a moved shard whose verification took over 30 s was never collected](r18-slow-verification.md)
- [R2: a corrupt or absent blob was not repaired](r2-blob-repair.md)
- [R3, R14: a node that lost most of its files stayed `complete`](r3-r14-unnoticed-loss.md)
- [R4, W11, R8: full disks stopped writes and collection for good](r4-r8-full-disks.md)
- [R6: a replaced host confirmed commits for its id](r6-replaced-host.md)
- [R7, W10: the smallest nodes could not rewrite float64 segments](r7-small-node-rewrites.md)
- [R9: a lost node's groups went to a full node and were never restored](r9-repair-to-full-node.md)
- [RE1: a partitioned job listed the unreadable segments of one partition](re1-unreadable-segments-of-one-partition.md)
- [RE2: a partition kept retrying a failed gateway while the others were full](re2-retries-of-failed-gateway.md)
- [The test harness killed the nodes of other tests](reused-pid-killed.md)
- [Format 3: rewrites filled disks, and small nodes refused corrections](rewrite-space-and-memory.md)
- [S1: a units text aborted every gateway](s1-nested-reference-time.md)
- [S10: a query revealed the versions of a restricted dataset](s10-restricted-versions.md)
- [S12: abandoned requests stayed in the planning queue](s12-abandoned-planning.md)
- [S13: a cancelled job kept computing](s13-cancelled-work.md)
- [S14: slow downloads failed those of other users](s14-download-files.md)
- [S16: slow clients of cut chains stopped other users' queries](s16-slow-clients-of-cut-chains.md)
- [S17: an admitted query failed while others held dataset metadata](s17-dataset-metadata.md)
- [S2: one query's planning blocked its gateway and could not be cancelled](s2-planning-blocks-gateway.md)
- [S3: planning a few time filters took gigabytes](s3-planning-memory.md)
- [S4: dataset metadata was loaded before any reservation](s4-dataset-metadata.md)
- [S5: a slow registered filter stopped other users' queries](s5-slow-filter.md)
- [S6: any `ingest` user could change the standard name of another's dataset](s6-standard-name.md)
- [S7: an admitted query failed for combine memory](s7-single-task-combiner.md)
- [S8 = C11: PNG downloads exceeded the memory budget](s8-png-memory.md)
- [A saved result could replace ingested data](saved-over-ingested.md)
- [A series with a time zone was shifted by one period](series-time-zone.md)
- [zarr-python 2 read another version's chunks, and uninitialized memory](short-blosc-chunk.md)
- [Overlapping main jobs are slower than in 0.2.0](slower-overlapping-jobs.md)
- [SM1: undoing the restore of an old backup lost data](sm1-restore-expires-needed-version.md)
- [SM2: one failed directory listing failed an append](sm2-directory-read-error.md)
- [SM3: the restore of an old backup deleted a shard of the current catalog](sm3-copy-of-discarded-fork.md)
- [SM4: three simulation seeds had violations](sm4-unexplained-seeds.md)
- [A small query repeated finished tasks after the loss of its gateway](small-query-retained-partials.md)
- [SP1: a stored correction misread a later file of another encoding](sp1-stored-corrections.md)
- [SP2: a float64 file took the decimal rule from float32 steps](sp2-widened-float32.md)
- [SP3: an append unpacked its steps beside stored ones that were not](sp3-unapplied-slope.md)
- [Two executions of a filter in one result segment](spliced-executions.md)
- [SW1: an append dropped or replaced another granule of the same time](sw1-simultaneous-granules.md)
- [SW2: grids were taken for swaths](sw2-grid-as-swath.md)
- [SW3: pixels counted twice, or on another day](sw3-repeated-pixels.md)
- [SW4: an append still dropped or replaced other observations nearby](sw4-nearby-observations.md)
- [SW5: an append omitted pixels that no granule stored](sw5-omitted-pixels.md)
- [TA1: `convert_units` skipped variables that are no outputs (with TA2)](ta1-unconverted-operands.md)
- [TA10: a second regrid depended on the longitude convention](ta10-regrid-after-crop.md)
- [TA11: a trend was converted with the tropical year](ta11-year-of-trend.md)
- [TA12: a blank bound in the console selected other cells](ta12-console-blank-bound.md)
- [TA13: the console's map filled gaps](ta13-console-map-gaps.md)
- [TA14: unknown URL parameters of a query were ignored](ta14-url-parameters.md)
- [TA15: computed thresholds dropped the packed value at the threshold](ta15-computed-thresholds.md)
- [TA2: a conversion that selected no variable was ignored](ta2-ignored-conversion.md)
- [TA3: a derived variable was converted with the wrong offset](ta3-derived-kind.md)
- [TA4: packed values fell into the wrong bin](ta4-histogram-bins.md)
- [TA5: the repeated polygon removed border cells, or missed counts (with TA6)](ta5-polygon-after-regrid.md)
- [TA6: a derived count filled cells outside a polygon](ta6-counts-outside-polygon.md)
- [TA7: a direction that is no output had an anomaly](ta7-anomaly-of-direction.md)
- [TA8: a name in `variables` was accepted and omitted](ta8-omitted-variable.md)
- [TA9: `crop` kept the whole circle for a regional dataset](ta9-crop-across-gap.md)
- [TB1, TB2: the configured etcd members stood for the actual ones](tb1-changed-members.md)
- [TC1: slow clients filled the combine pool](tc1-slow-clients-combine-pool.md)
- [TC2: an incomplete list of unreadable segments was called complete](tc2-incomplete-segment-list.md)
- [TC3: a gateway failed with its first disk](tc3-gateway-disks.md)
- [TC4: queued queries started out of order](tc4-queue-order.md)
- [TD1: a node deleted other programs' files in a new data directory](td1-foreign-files.md)
- [TD2: an expired certificate failed requests without a problem in the status](td2-expired-certificate.md)
- [TD6, K11: a running node used a disk whatever its catalog label](td6-k11-disk-labels.md)
- [TD8: `install.sh` did not sync](td8-install-sync.md)
- [TD9: an empty `root.token` made the empty token an administrator](td9-empty-root-token.md)
- [TF1, TF2: sentinels of an unpacked or repacked file became data](tf1-converted-sentinels.md)
- [TF3, TF4: two files for one day or period became two steps](tf3-duplicate-steps.md)
- [TF6, TF7, TF9: names that readers misread](tf6-opendap-names.md)
- [TF8: fill values of Zarr stores from libnetcdf became data](tf8-nczarr-fill-values.md)
- [TH1: `dataset restore` grew the catalog without limit](th1-restores-fill-catalog.md)
- [TH2: a restarted gateway accepted a cancelled job's id (partly fixed)](th2-forgotten-cancellation.md)
- [TH3: clients abandoned admitted queries that waited for combine memory](th3-waiting-reductions.md)
- [TH4: garbage collection waited for a silent node, and blocked repair and readmission](th4-collection-blocks-repair.md)
- [TK1: time bounds were decoded in the calendar of their coordinate](tk1-calendar-of-bounds.md)
- [TK10: rows that a source lacks counted as area](tk10-dropped-rows.md)
- [TK11: a complete year of pentads or of 52 weeks counted as incomplete](tk11-pentads-and-weeks.md)
- [TK2: an averaged flag variable lost the cells that equal a flag](tk2-averaged-flags.md)
- [TK3: a subsampled source had no neighbouring cells](tk3-bounds-of-other-resolution.md)
- [TK4: xarray's NaT was refused or averaged](tk4-nat.md)
- [TK5: a CDO climatology was shifted by six months](tk5-cdo-climatology.md)
- [TK6: CDO's means were shorter than their periods](tk6-cdo-bounds.md)
- [TK7: a floating-point range from before packing removed half of the cells](tk7-range-before-packing.md)
- [TK8: a wide integer range from packing removed almost all cells](tk8-wide-range-after-unpacking.md)
- [TK9: an auxiliary time replaced the coordinate `time`](tk9-auxiliary-time.md)
- [TM1: a scrub that skipped shards counted as complete](tm1-incomplete-scrub.md)
- [TM2: a restored removal record deleted a blob that the backup lacked](tm2-restored-removal-records.md)
- [TM3: the status listed no problem while every ingest failed](tm3-status-of-failing-ingests.md)
- [TM4: a new, empty catalog was backed up beside the lost one](tm4-backup-of-new-catalog.md)
- [TM5: after a restore from a snapshot, all parts succeeded without a commit](tm5-parts-after-restore.md)
- [TM6: `cluster up` with a new certificate authority cut a running local cluster off from etcd](tm6-new-authority.md)
- [TM7: a node with a replaced disk was ready before it had its replicas](tm7-ready-without-replicas.md)
- [TM8: a restore preferred a backup to its node's copy after an expiry](tm8-restore-after-expiry.md)
- [TM9: after a restore, a node with a full disk did not start](tm9-restore-with-full-disk.md)
- [TO1: a write inherited the failure of an earlier load](to1-inherited-load-failure.md)
- [TO2: separate faults that hit one task discarded all finished work](to2-repeated-faults.md)
- [TO3: without etcd, queued queries of unreadable data did not end](to3-unreadable-queue.md)
- [TP1: with Dask, one version's bounds were served for another](tp1-dask-keys-of-bounds.md)
- [TP2: a failed conversion discarded the received result](tp2-failed-conversion.md)
- [TP3: a refused second query blocked `resume`](tp3-second-process.md)
- [TP5: NetCDF outputs clamped the flag mask 32768](tp5-sign-bit-mask.md)
- [TP6: a plot had values where there are no cells](tp6-plot-gaps.md)
- [TP7: untidy positions were matched at another time or place](tp7-untidy-positions.md)
- [TP8: resumed segments counted twice, so clients abandoned an advancing reduction](tp8-resumed-progress.md)
- [TP9: some errors in position files named no line](tp9-track-errors-without-line.md)
- [TR1: the uploads of an open ingest kept disks full after their groups had moved](tr1-moved-uploads.md)
- [TR2: a repeated or long ingest stopped all moves](tr2-moves-beside-ingests.md)
- [TR3: collecting before copying had no time limit](tr3-collection-blocks-copies.md)
- [TR3: a node that returned after its repair filled its disk](tr3-returning-node-fills-disk.md)
- [TR4: a purge freed no space during a drain or repair](tr4-purge-during-repair.md)
- [TR5: a retried `remove-steps` request did not get its original response](tr5-retried-removal.md)
- [TR6: some steps could not be updated](tr6-steps-without-label.md)
- [TR7: a collection deleted a blob whose group had returned to its node](tr7-collection-beside-commit.md)
- [TR8: a node with too little space after a disk failure never collected garbage](tr8-remaining-disks-too-small.md)
- [TU1: a node of the second release blocked an upgraded cluster](tu1-second-release.md)
- [TU2: damaged replicas of earlier releases stayed `healthy`](tu2-scrub-after-upgrade.md)
- [TU3: a new user inherited the rights of a deleted one](tu3-reused-user-name.md)
- [TU4: another user's append broke `flag()` on stored steps](tu4-appended-flag-type.md)
- [TU5: a restore dropped writes of release 0.1.0](tu5-unpublished-writes.md)
- [TU6: another user took the name of a restorable dataset](tu6-tagged-name.md)
- [TU7: `user rotate -o DIRECTORY` lost the new token](tu7-rotation-output.md)
- [TU8: a restore undid moves](tu8-restored-placement.md)
- [U1: an open OPeNDAP client read another day](u1-opendap-version.md)
- [U10: an upgrade installed nothing](u10-version.md)
- [U11: the unit needed every disk, and kept an exchanged one](u11-systemd-unit.md)
- [U12: scrubs verified the page cache](u12-scrub-page-cache.md)
- [U13: `healthy` with both replicas in one rack](u13-single-rack.md)
- [U14: the catalog grew beyond the memory of idle nodes](u14-catalog-size.md)
- [U15: gateways deleted blobs during a suspended collection](u15-gateway-collection.md)
- [U16: a rollback of etcd and its witnesses is not noticed (partly open)](u16-unnoticed-rollback.md)
- [U18: undecodable shards counted as healthy](u18-unknown-codec.md)
- [U19 (K19): a query with a large plan failed instead of waiting](u19-large-plan.md)
- [U19 (K15): a repeated append conflicted with its own commit](u19-repeated-append.md)
- [U19 (K14): `nearcut resume` failed at a full queue](u19-resume-under-overload.md)
- [U2: a scheduled backup replaced the good one](u2-overwritten-backup.md)
- [U20: the first listings after a start exceeded the budget](u20-first-listings.md)
- [U3: one node's wrong clock destroyed a restorable dataset](u3-wall-clock.md)
- [U4: a delayed purge without a token destroyed a later ingest](u4-late-request-without-token.md)
- [U5: a restore dropped writes that the nodes still had](u5-restore-drops-writes.md)
- [U6, U16: catalogs without witnesses were served](u6-new-catalog.md)
- [U7: `cluster init` overwrote `ca.key`](u7-authority-key.md)
- [U8: a repeated ingest never replaced a corrupt upload](u8-corrupt-upload.md)
- [U9: one disk with sporadic read errors failed most appends](u9-sporadic-read-errors.md)
- [A merge reused a block without synchronizing with the thread that had sent it](unshared-block-race.md)
- [US1: an append duplicated a step that an earlier release had stored](us1-unrounded-stored-time.md)
- [US2: `cluster restart --dir` by a new release stopped a gateway of an old cluster](us2-restart-by-another-release.md)
- [US3: a dataset of 745,000 steps could not be shown or corrected](us3-long-time-axis.md)
- [VB1: every request failed with conda-forge's Python](vb1-socket-constant.md)
- [VB3: with one storage node down, a restored dataset stayed unreadable](vb3-restore-with-down-node.md)
- [VB4: a version with intact files was read from its expired successor (partly open)](vb4-intact-version-after-restore.md)
- [VB5: a repeated restore ignored the useful copy of the catalog](vb5-repeated-restore.md)
- [VB6: after a restore without snapshots, a tag made a version unreadable](vb6-tag-after-restore.md)
- [VB7: a new cluster's first write waits for a blocked gateway disk (open)](vb7-first-write-blocked-disk.md)
- [VB8: after a restore from a backup, all parts succeed without a commit (open)](vb8-parts-after-backup-restore.md)
- [VB9: `dataset delete` offers an undo that a full catalog refuses (open)](vb9-undo-hint-full-catalog.md)
- [VC1: a gateway that reached one etcd member failed concurrent writes](vc1-partial-partition.md)
- [VC2: a diverged etcd member stayed ready](vc2-diverged-member.md)
- [VC3: the second restore of one backup undid moves](vc3-second-restore.md)
- [VC4: a new user inherited the filters, jobs and ingests of a deleted one](vc4-reused-user-name.md)
- [VC5: a gateway that missed the upgrade failed writes](vc5-old-gateway.md)
- [VC6: the status succeeded beside a corrupt etcd member](vc6-corrupt-member-status.md)
- [VC7: a failed `user delete` changed restrictions](vc7-failed-user-deletion.md)
- [VJ1: the roots of closed segments were not kept](vj1-closed-roots.md)
- [VJ2: the id of a resumed and completed job was refused for 30 s](vj2-reused-job-id.md)
- [VJ3: one user's slow memory checks filled the plan pool](vj3-slow-memory-checks.md)
- [VJ4: tasks with millions of regions stalled the schedulers](vj4-overlapping-windows.md)
- [VK1: quantized spacings became gaps](vk1-quantized-spacing.md)
- [VK10: ordinary files were refused, and some pentads had wrong durations](vk10-refusals-and-pentads.md)
- [VK2: `--valid-range` made unsigned values signed](vk2-signedness.md)
- [VK3: exact bounds of a partial period were extended](vk3-exact-cdo-bounds.md)
- [VK4: an append mixed two conventions of bounds](vk4-mixed-bounds.md)
- [VK5: a climatology with one month per file was shifted](vk5-split-climatology.md)
- [VK6: an unevenly subsampled axis keeps its former bounds](vk6-uneven-subsampling.md)
- [VK7: 28 February moved to 29 February](vk7-leap-day.md)
- [VK8: more of CDO's means are shorter than their periods](vk8-other-cdo-means.md)
- [VK9: a rounding error made all flags sentinels](vk9-rounded-flags.md)
- [VL1: `convert_units` guessed which operands are counts (with VL2 and VL3)](vl1-guessed-operands.md)
- [VL2: a conversion to percent changed only an angle](vl2-converted-angle.md)
- [VL3: a conversion to percent omitted an integer fraction](vl3-integer-fraction.md)
- [VL4: a half-full catalog ended the files of extended versions at once](vl4-early-expiry.md)
- [VL5: degree days of a temperature without units got an offset](vl5-degree-days-without-units.md)
- [VM1: `convert_units` chose the wrong operands (with VM2 to VM4)](vm1-converted-operands.md)
- [VM2: `from` converted unrelated operands](vm2-unrelated-operands.md)
- [VM3: `from` converted one of two datasets](vm3-one-sided-conversion.md)
- [VM4: a conversion to percent included salinity and angles](vm4-dimensionless-operands.md)
- [VM5: waiting downloads took all connections](vm5-waiting-downloads.md)
- [VM6: consecutive appends filled the catalog](vm6-appends-fill-catalog.md)
- [VM7: `to_xarray` did not decode valid dates](vm7-non-iso-epochs.md)
- [VM8: derivations in degF had the wrong kind](vm8-fahrenheit-derivations.md)
- [VM9: a repeated date in a file name overrode the time of day](vm9-repeated-file-name-date.md)
- [VN1: a difference of climatologies was shifted by six months](vn1-combined-climatologies.md)
- [VN2: `--valid-range V=unpacked` read some files as unsigned](vn2-unpacked-range-signedness.md)
- [VN3: small files that `ncpdq` had packed were read as unsigned](vn3-small-repacked-files.md)
- [VN4: full disks skip the reconciliation after a restore](vn4-restore-on-full-disks.md)
- [VN5: `ncpdq -Oa` and `--reorder` counted as packing](vn5-reordering-options.md)
- [VQ1: `convert_units` subtracted 273.15 from a second dataset's correction](vq1-second-dataset-correction.md)
- [VQ2: a processing time dated an analysis](vq2-processing-time.md)
- [VQ3: a fraction with sentinel flags was left out of means](vq3-fraction-with-flags.md)
- [VQ4: `anomaly` refused a direction that it does not touch](vq4-anomaly-beside-direction.md)
- [VQ5: a median of dates lost its epoch](vq5-median-of-dates.md)
- [VQ6: `difference` refused daily series that begin on alternate days](vq6-alternate-days.md)
- [VR1: `convert_units` silently omitted an operand without units](vr1-operand-without-units.md)
- [VR2: an angle or count was converted instead of a fraction without units](vr2-angle-instead-of-fraction.md)
- [VR3: `from` omitted an operand with the same wrong units](vr3-overridden-units.md)
- [VR4: a percentile of a count was converted](vr4-percentile-of-count.md)
- [VR5: other forms of degree days without units got an offset](vr5-nonlinear-degree-days.md)
- [VR6: equal packed values differed after a conversion or a remainder](vr6-converted-packed-values.md)
- [VS1: ingests were acknowledged with a copy in a bare mount point](vs1-commit-in-mount-point.md)
- [VS2: a full etcd prevented the repair of an exchanged disk](vs2-repair-with-full-etcd.md)
- [VU1: an unusable `ca.pem` made `cluster up` stop a running cluster](vu1-invalid-authority.md)
- [VU2: appends fill a nearly full catalog](vu2-suffix-records-fill-catalog.md)
- [VU3: a step that matched by its unrounded time was not read from its file](vu3-unrounded-time.md)
- [VU4: the manual overstated the limit of the time axis](vu4-time-axis-limit.md)
- [VW1: an ingest without changes failed a running removal](vw1-removal-beside-empty-ingest.md)
- [VW2: a part that ran after the commit blocked moves and failed the next ingest (partly open)](vw2-parts-after-commit.md)
- [VW3: a node joined a running cluster of another protocol version](vw3-mixed-protocols.md)
- [VY1: a temperature less a derived bias lost its offset](vy1-derived-bias.md)
- [VY2: the advice of a refusal let a tagged version expire](vy2-untag-advice.md)
- [VY3: signed bytes with the unpacked range 0 to 250 were read as unsigned](vy3-byte-ranges.md)
- [VY4: the name `runoff.nc` prevented the refusal of a climatology](vy4-file-name-as-operator.md)
- [VY5: `t * gain + bias` lost its offset if `t` had no units](vy5-bias-beside-unknown-operands.md)
- [VZ1: two separate masks after a conversion need `variables`](vz1-separate-masks.md)
- [VZ2: a temperature derived from a variable without units loses its offset](vz2-temperature-without-units.md)
- [VZ3: `--valid-range unpacked` made values with the range 0 to 65535 signed](vz3-whole-unsigned-range.md)
- [VZ4: an anomaly of running means was refused as a climatology](vz4-anomaly-of-running-means.md)
- [VZ5: a refusal advised the option that was passed](vz5-repeated-remedy.md)
- [VZ6: a truncated second certificate in `ca.pem` stops a local cluster (open)](vz6-second-certificate.md)
- [VZ7: removing a restore's tag deleted files of a tagged version (partly open)](vz7-untag-after-restore.md)
- [W1: a repeated ingest committed the fill values that a failed run had read](w1-absent-store.md)
- [W12, R5: every `--part` succeeded, and nothing was committed](w12-parts-without-commit.md)
- [W13: `cp -p` over a source committed zeros](w13-source-copied-in-place.md)
- [W14: ingest exceeded `--memory` for time series chunks](w14-time-series-chunks.md)
- [W15: a paused node delayed a continued ingest by 5 s per segment time](w15-paused-node-listing.md)
- [W17: an append repeated a new surface variable on all levels](w17-surface-variable.md)
- [W18: a repeated append needed the role `read`](w18-append-without-read-role.md)
- [W18: a repeated append failed with over 256 variables](w18-many-variables.md)
- [W2: an attempt was continued with another `--rename`](w2-renaming-continued.md)
- [W3: K joined degC if the first file had no units](w3-first-file-attributes.md)
- [W4: the predecessors of a tagged version expired](w4-late-tag.md)
- [W5: `--update` of step 513 inserted a duplicate](w5-single-step-page.md)
- [W6: an int64 correction was dropped](w6-int64-correction.md)
- [W7: an append refused a new variable in its own file](w7-variable-in-own-file.md)
- [W9, U17: a version's record expired under its query](w9-merged-tails.md)
- [X1: each node got its own unreserved copy of a blob](x1-blob-responses.md)
- [X3 and S11: large queries saturated the storage link and failed](x3-plan-transfer.md)
- [X4: readable segments were called unreadable during a drain](x4-partition-during-drain.md)
