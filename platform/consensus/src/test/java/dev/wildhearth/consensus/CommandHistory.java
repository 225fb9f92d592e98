package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The one sequence of commands that all replicas of a group must apply. */
final class CommandHistory {
    /** The {@code sequence}th command, from 0, that one period of leadership proposed. */
    record Command(int leadershipId, int sequence) {
        byte[] encode(int paddingBytes) {
            return ByteBuffer.allocate(2 * Integer.BYTES + paddingBytes)
                    .putInt(leadershipId)
                    .putInt(sequence)
                    .array();
        }

        static Command decode(byte[] bytes) {
            ByteBuffer input = ByteBuffer.wrap(bytes);
            return new Command(input.getInt(), input.getInt());
        }
    }

    private final List<Command> commands = new ArrayList<>();
    private int leadershipCount;

    int getSize() {
        return commands.size();
    }

    int allocateLeadershipId() {
        return ++leadershipCount;
    }

    /** Checks that {@code command} is the one at {@code index}, or a valid next one. */
    void recordCommand(int index, Command command) {
        if (index == commands.size()) {
            if (command.sequence() > 0) {
                assertThat(commands.getLast())
                        .as("predecessor of command=%s", command)
                        .isEqualTo(new Command(command.leadershipId(), command.sequence() - 1));
            }
            commands.add(command);
        } else if (!commands.get(index).equals(command)) {
            throw new AssertionError("committed command was lost: index=%d expected=%s actual=%s"
                    .formatted(index, commands.get(index), command));
        }
    }
}
