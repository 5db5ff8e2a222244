package io.github.latelydb.lately.test;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.latelydb.lately.Event;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class EventTest {
    @Test
    void aFieldThatIsGivenAgainChangesOnlyTheNewEvent() {
        Event first = Event.of("e1", Instant.ofEpochMilli(5)).with("amount", 1).with("type", "view");
        Event second = first.with("amount", 2).with("id", "e2");
        assertEquals("{id=e1, time=5, amount=1, type=view}", first.toString());
        assertEquals("{id=e2, time=5, amount=2, type=view}", second.toString());
        assertEquals("e2", second.id());
        assertEquals("", Event.keys().with("amount", 1).id());
    }

    @Test
    void aCharIsText() {
        assertEquals("{cvv=N}", Event.keys().with("cvv", 'N').toString());
    }
}
