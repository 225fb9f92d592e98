package dev.wildhearth.worker.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.PendingEdit.WorkClass;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import org.junit.jupiter.api.Test;

class ScheduledStepTest {
    @Test
    @KnownBug(id = "hang-45", failure = "class after a wait.*RESUMED")
    void keepsWeightOfMachinesAfterWaitForLease() {
        assertThat(new IdleStep().getClassAfterWait()).as("class after a wait").isEqualTo(WorkClass.MACHINE);
    }

    /** Has only what the steps of machines and entities, and block updates, have in common. */
    private static final class IdleStep extends ScheduledStep {
        IdleStep() {
            super(null, null, ResourceId.ofChunk(0, 0), 0);
        }

        WorkClass getClassAfterWait() {
            return getResumptionClass();
        }

        @Override
        WorkerMetrics.MachineMetrics getMetrics() {
            throw new UnsupportedOperationException();
        }

        @Override
        public ResourceSet getResources() {
            throw new UnsupportedOperationException();
        }

        @Override
        protected Object createFailureKey() {
            return this;
        }

        @Override
        boolean tryRunStep() {
            return true;
        }

        @Override
        void skipStep() {}

        @Override
        StepBudgets.Payer getPayer(long ownerId) {
            throw new UnsupportedOperationException();
        }

        @Override
        long getExpectedOwnerId() {
            return 0;
        }

        @Override
        Object getSource() {
            return this;
        }

        @Override
        protected boolean tryRefuse(Outcome outcome) {
            return false;
        }

        @Override
        void onSaved() {}

        @Override
        public void onAborted() {}
    }
}
