package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.model.TargetChooser;

/** The state that the bots of one shard share. All of it belongs to the shard's event loop. */
record ShardContext(
        Population population,
        TargetChooser targets,
        BotScheduler scheduler,
        RunClock clock,
        SampleRecorder recorder,
        VisibilitySampler visibility,
        ContainerViews containers) {}
