package dev.wildhearth.compare.trial;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.wildhearth.compare.load.Workload;
import java.util.Locale;

/** Wildhearth or one of its peers. */
public enum ComparedSystem {
    WILDHEARTH,
    POSTGRESQL,
    ZOOKEEPER,
    ETCD;

    public boolean supportsWorkload(Workload workload) {
        return switch (this) {
            case WILDHEARTH -> true;
            case POSTGRESQL -> workload != Workload.LEASE_GRANTS;
            case ZOOKEEPER, ETCD -> workload == Workload.LEASE_GRANTS;
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
