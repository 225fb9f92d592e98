package dev.wildhearth.consensus.rejoin;

/** How far a quorum may rely on a replica's disk. Every response carries its sender's status. */
public enum VoterStatus {
    /** The replica knows that it has no log. */
    EMPTY,
    /** The replica has restarted, so its disk may lack votes and entries that it once acknowledged. */
    RECOVERING,
    /** Nothing that the replica may have forgotten can still affect an election or a commit. */
    ACTIVE
}
