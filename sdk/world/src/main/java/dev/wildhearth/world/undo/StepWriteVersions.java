package dev.wildhearth.world.undo;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of a player's record or named record that show, for each hash bucket of its data keys, the last version at which
 * a delta in the machine chain wrote one. They outlast that delta's retention. See journal/design/audit-trail.md.
 */
public final class StepWriteVersions {
    private static final String KEY_PREFIX = UndoKeys.PREFIX + "write/v1/";

    /** Part of the stored format, like {@link String#hashCode}. */
    private static final int BUCKET_COUNT = 256;

    private StepWriteVersions() {}

    /** Returns the entries for a delta that has {@code mutations} and {@code version}. */
    public static List<Mutation.SetCustomData> createEntries(List<Mutation> mutations, long version) {
        var writer = new ByteWriter(Long.BYTES);
        writer.writeLong(version);
        byte[] value = writer.toByteArray();
        return mutations.stream()
                .filter(Mutation.SetCustomData.class::isInstance)
                .map(mutation -> getEntryKey(((Mutation.SetCustomData) mutation).key()))
                .distinct()
                .map(key -> new Mutation.SetCustomData(key, value))
                .toList();
    }

    /** Returns an upper bound of the last version at which a delta in the machine chain wrote {@code dataKey}, or 0. */
    public static long getMaxWriteVersion(long[] versionsByBucket, String dataKey) {
        return versionsByBucket[getBucketIndex(dataKey)];
    }

    /** Returns the versions by bucket, for {@link #getMaxWriteVersion}. */
    public static long[] readVersions(Resource record) {
        long[] versions = new long[BUCKET_COUNT];
        Arrays.setAll(versions, bucketIndex -> {
            byte[] value = record.getCustomValue(KEY_PREFIX + bucketIndex);
            return value.length == 0 ? 0 : new ByteReader(value).readLong();
        });
        return versions;
    }

    private static String getEntryKey(String dataKey) {
        return KEY_PREFIX + getBucketIndex(dataKey);
    }

    private static int getBucketIndex(String dataKey) {
        return Math.floorMod(dataKey.hashCode(), BUCKET_COUNT);
    }
}
