package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Ground;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.model.TargetChooser;
import dev.wildhearth.client.ReceivedFrame;

/**
 * The state that the bots of one shard share. All of it belongs to the shard's event loop.
 *
 * @param delayedFrame decodes the frames that a simulated round trip has delayed
 */
record ShardContext(
        Population population,
        TargetChooser targets,
        BotScheduler scheduler,
        RunClock clock,
        SampleRecorder recorder,
        VisibilitySampler visibility,
        ContainerViews containers,
        ReceivedFrame delayedFrame,
        Ground ground,
        DriverFactory drivers) {}
