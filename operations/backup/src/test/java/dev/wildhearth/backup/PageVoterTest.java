package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PageVoterTest {
    private static final ResourceImage FIRST = createImage(0, 102);
    private static final ResourceImage SECOND = createImage(1, 102);

    private final PageVoter voter = new PageVoter(InMemoryWorld.WORLD);

    @Test
    void outvotesAlteredMissingAdditionalAndUndecodableRow() {
        ExportPage intact = createPage(FIRST);
        var undecodable = new ResourceImage(FIRST.resourceId(), new byte[] {-1}, new byte[0], new byte[0]);
        for (ExportPage wrong : List.of(
                createPage(createImage(0, 101)), createPage(), createPage(FIRST, SECOND), createPage(undecodable))) {
            assertThat(voter.mergePages(List.of(wrong, intact), 2)).isEmpty();
            assertThat(voter.mergePages(List.of(wrong, intact, intact), 2)).contains(intact);
        }
    }

    @Test
    void endsWithShortestPage() {
        var shortPage =
                new ExportPage(List.of(FIRST), Optional.of(FIRST.resourceId().value() + 1));

        assertThat(voter.mergePages(List.of(createPage(FIRST, SECOND), shortPage), 2))
                .contains(shortPage);
    }

    @Test
    void acceptsOtherEncodingOfSameBlocks() {
        byte[] terrain = new TerrainGenerator(InMemoryWorld.WORLD)
                .generateTerrain(FIRST.resourceId())
                .getEncoding();
        var withTerrain = new ResourceImage(FIRST.resourceId(), FIRST.state(), terrain, FIRST.customData());

        assertThat(voter.mergePages(List.of(createPage(FIRST), createPage(withTerrain)), 2))
                .contains(createPage(FIRST));
    }

    private static ExportPage createPage(ResourceImage... images) {
        return new ExportPage(List.of(images), Optional.empty());
    }

    private static ResourceImage createImage(int chunkX, int blockType) {
        Resource chunk = Resource.createInitial(ResourceId.ofChunk(chunkX, 0));
        chunk.apply(new Mutation.SetBlock(0, blockType));
        return ResourceImage.of(chunk);
    }
}
