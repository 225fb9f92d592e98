package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.Degradation.Bottleneck;
import dev.wildhearth.runtime.Degradation.Step;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadSummaryTest {
    @Test
    void reportsNothingWithoutDegradedGateway() {
        assertThat(summarizeGateways(Degradation.NONE)).isEqualTo(new Overload(Step.NONE, List.of(), List.of()));
        assertThat(summarizeGateways().describeOverload()).isEmpty();
    }

    @Test
    void reportsMostSevereStepAndAllKnownBottlenecks() {
        Overload overload = summarizeGateways(
                new Degradation(Step.LOGINS_QUEUED, Bottleneck.WORKER),
                new Degradation(Step.EDITS_REFUSED, Bottleneck.GATEWAY),
                new Degradation(Step.EDITS_REFUSED, Bottleneck.UNKNOWN),
                Degradation.NONE);

        assertThat(overload.describeOverload())
                .isEqualTo("edits are refused; add gateways; add workers: gateway_ids=[gateway-1, gateway-2]");
    }

    @Test
    void recommendsNoRoleIfBottleneckIsUnknown() {
        assertThat(summarizeGateways(new Degradation(Step.LOGINS_QUEUED, Bottleneck.UNKNOWN))
                        .describeOverload())
                .startsWith("logins are queued; no gateway or worker is saturated");
    }

    private static Overload summarizeGateways(Degradation... degradations) {
        return Overload.summarizeStatuses(IntStream.range(0, degradations.length)
                .mapToObj(index -> NodeStatuses.createGatewayStatus(index, degradations[index]))
                .toList());
    }
}
