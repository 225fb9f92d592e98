package dev.wildhearth.chunkstore.audit;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.DeltaOutline;
import java.util.List;

/**
 * A record's deltas, divided between the two chains. Either part may be empty.
 *
 * @param playerPart concatenated deltas: those that fail {@link DeltaOutline#isInMachineChain}
 * @param machinePart each run of other deltas, after the offset in {@code playerPart} at which it was removed
 */
record RecordParts(byte[] playerPart, byte[] machinePart) {
    static final byte[] EMPTY_PART = new byte[0];

    static RecordParts splitDeltas(byte[] encoding, List<DeltaOutline> deltas) {
        if (findRunEnd(deltas, 0, false) == deltas.size()) {
            return new RecordParts(encoding, EMPTY_PART);
        }
        if (findRunEnd(deltas, 0, true) == deltas.size()) {
            var run = new ByteWriter(1 + ByteWriter.computePrefixedBytes(encoding));
            run.writeInt(0);
            run.writeBytes(encoding);
            return new RecordParts(EMPTY_PART, run.getBuffer());
        }
        var playerPart = new ByteWriter(encoding.length);
        var machinePart = new ByteWriter(encoding.length);
        int offset = 0;
        for (int index = 0; index < deltas.size(); ) {
            boolean isMachineRun = deltas.get(index).isInMachineChain();
            index = findRunEnd(deltas, index, isMachineRun);
            int runBytes = deltas.get(index - 1).getEndOffset() - offset;
            if (isMachineRun) {
                machinePart.writeInt(playerPart.size());
                machinePart.writeInt(runBytes);
            }
            (isMachineRun ? machinePart : playerPart).writeRaw(encoding, offset, runBytes);
            offset += runBytes;
        }
        return new RecordParts(playerPart.toByteArray(), machinePart.toByteArray());
    }

    /** Returns the encoding that was split, without the deltas of a part that is missing. */
    byte[] joinDeltas() {
        var encoding = new ByteWriter(playerPart.length + machinePart.length);
        var runs = new ByteReader(machinePart);
        int playerOffset = 0;
        while (runs.hasRemaining()) {
            int runOffset = Math.min(runs.readInt(), playerPart.length);
            int runBytes = runs.readLength();
            encoding.writeRaw(playerPart, playerOffset, runOffset - playerOffset);
            encoding.writeRaw(machinePart, runs.getOffset(), runBytes);
            runs.skipBytes(runBytes);
            playerOffset = runOffset;
        }
        encoding.writeRaw(playerPart, playerOffset, playerPart.length - playerOffset);
        return encoding.toByteArray();
    }

    private static int findRunEnd(List<DeltaOutline> deltas, int index, boolean isMachineRun) {
        int endIndex = index;
        while (endIndex < deltas.size() && deltas.get(endIndex).isInMachineChain() == isMachineRun) {
            endIndex++;
        }
        return endIndex;
    }
}
