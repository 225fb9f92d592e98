package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;

/** The commit log's wire protocols. Every replica accepts them all, but only the feed is answered by followers. */
public final class LogProtocols {
    public static final Protocol<CommitRequest, LeaderMessage> COMMIT =
            Protocol.of("log-commit", 8, CommitRequest.class, LeaderMessage.class, Role.WORKER);

    public static final Protocol<FeedRequest, FeedMessage> FEED =
            Protocol.of("log-feed", 7, FeedRequest.class, FeedMessage.class, Role.CHUNKSTORE);

    public static final Protocol<ProgressReport, LeaderMessage> PROGRESS =
            Protocol.of("log-progress", 5, ProgressReport.class, LeaderMessage.class, Role.CHUNKSTORE);

    public static final Protocol<QualifiedPosition, LeaderMessage> PARTITIONS = Protocol.of(
            "log-partitions",
            5,
            QualifiedPosition.class,
            LeaderMessage.class,
            Role.WORKER,
            Role.GATEWAY,
            Role.CHUNKSTORE,
            Role.ADMIN);

    public static final Protocol<LogAdminRequest, LeaderMessage> ADMIN =
            Protocol.of("log-admin", 6, LogAdminRequest.class, LeaderMessage.class, Role.ADMIN, Role.CHUNKSTORE);

    private LogProtocols() {}
}
