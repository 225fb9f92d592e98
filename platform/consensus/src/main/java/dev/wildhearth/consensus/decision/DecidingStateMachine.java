package dev.wildhearth.consensus.decision;

import dev.wildhearth.consensus.StateMachine;

/**
 * A state machine whose replicas compare their decisions. Replicas replay the log from different snapshots, also after an
 * upgrade, so a command's effect must never change: a new rule or constant needs a new command, or a new field in one.
 *
 * <p>No command is empty, and no snapshot begins with a zero byte. {@link HashedStateMachine} uses both.
 */
public interface DecidingStateMachine extends StateMachine {
    /** Returns a hash of what the last applied command decided. It must be the same in every release. */
    long getLastDecision();
}
