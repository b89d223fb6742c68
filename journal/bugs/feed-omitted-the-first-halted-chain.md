# The TypeScript feed omitted the first halted chain

Found by an independent tester (a model). After two recoveries by release 0.2.0, a new feed skipped the first chain's deposits without an error.

**Cause.** That release's history has only the last halted chain, and does not show whether another preceded it. Only the Rust code checked that.

**Fix.** Without a cursor, such a history must start at the chain that `firstChainId` names. Otherwise the feed throws `RecoveryError`.

**Cost.** A new feed needs that option also if release 0.2.0 made only one recovery, because the file is the same in both cases.

**Test.** `a new feed reads a history of release 0.2.0 only if it starts at firstChainId`.
