package dev.wildhearth.cluster.store;

/** The number of a partition's copies that must agree before a client uses what it has read. */
final class ReadQuorum {
    private ReadQuorum() {}

    static int computeMajority(int copyCount) {
        return copyCount / 2 + 1;
    }

    /** Returns whether one copy suffices while the other does not answer. A majority of two would tolerate no outage. */
    static boolean allowsFallback(int copyCount) {
        return copyCount == 2;
    }
}
