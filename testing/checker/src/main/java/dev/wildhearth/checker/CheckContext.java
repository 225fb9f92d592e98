package dev.wildhearth.checker;

/** What the threads of one check share. Its members are thread-safe. */
record CheckContext(
        GeneratedWorld world,
        LeaseChecker leases,
        BatchChecker batches,
        MachineModel machines,
        PluginModel plugins,
        UndoModel undos,
        EntityCensus entities,
        ItemCensus census,
        QuotaCensus quotas,
        Findings findings) {}
