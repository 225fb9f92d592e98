package dev.wildhearth.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Reversal;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class JournalEntryTest {
    /** Release 0.2.0 wrote these bytes. They must never be regenerated. */
    private static final String FORMAT_1_ENTRY =
            "010b0c01460209010203040506070105000e01004af4030e01000a01030500000e010004";

    /** Release 0.3.0 wrote these bytes. They must never be regenerated. */
    private static final String FORMAT_2_ENTRY =
            "020b0c01460209010203040506070105000e01004af4030e01000a0147030105000e01004af4030e010001030500000e010004";

    @Test
    void decodesFormat2() {
        var thief = new Holding(ResourceId.ofPlayer(2), 0, ItemStack.of(14, 1));
        var holder = new Holding(ResourceId.ofChunk(3, 4), 500, ItemStack.of(14, 1));
        var reversal = new Reversal(
                new EditId(70, 2, 9),
                new ChangeCounts(1, 2, 3, 4, 5, 6, 7),
                List.of(new Claim(thief, holder, 10, List.of(new Claim.Hop(new EditId(71, 3, 1), thief, holder)))),
                List.of(Conflict.ofItems(Conflict.Kind.ITEMS_MISSING, thief, 4)));

        assertThat(JournalEntry.decode(HexFormat.of().parseHex(FORMAT_2_ENTRY)))
                .isEqualTo(new JournalEntry(11, 12, List.of(reversal)));
    }

    @Test
    void decodesFormat1() {
        var thief = new Holding(ResourceId.ofPlayer(2), 0, ItemStack.of(14, 1));
        var holder = new Holding(ResourceId.ofChunk(3, 4), 500, ItemStack.of(14, 1));
        var reversal = new Reversal(
                new EditId(70, 2, 9),
                new ChangeCounts(1, 2, 3, 4, 5, 6, 7),
                List.of(new Claim(thief, holder, 10, List.of())),
                List.of(Conflict.ofItems(Conflict.Kind.ITEMS_MISSING, thief, 4)));

        assertThat(JournalEntry.decode(HexFormat.of().parseHex(FORMAT_1_ENTRY)))
                .isEqualTo(new JournalEntry(11, 12, List.of(reversal)));
    }
}
