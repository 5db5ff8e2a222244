package io.github.latelydb.lately.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.latelydb.lately.Answers;
import io.github.latelydb.lately.CheckOption;
import io.github.latelydb.lately.CheckResult;
import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.Item;
import io.github.latelydb.lately.LatelyClient;
import io.github.latelydb.lately.LatelyException;
import io.github.latelydb.lately.Question;
import io.github.latelydb.lately.Result.Status;
import io.github.latelydb.lately.Result;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTest {
    private final LatelyClient client;
    private final String card = UUID.randomUUID().toString();
    private final Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
    private final Event keys = Event.keys().with("card", card);

    ClusterTest() throws IOException {
        client = Cluster.as("write").build();
    }

    private Event payment(Instant time) {
        return Event.of(UUID.randomUUID().toString(), time).with("card", card);
    }

    @Test
    void aResultSaysWhereItsEventWasNotSaved() throws IOException {
        Result result = client.check("pay", payment(now).with("price", "1".repeat(2000))).result().orElseThrow();
        assertEquals(List.of("price", "cents"), result.tooLong());
        assertTrue(result.notSavedFor().contains("card.latest"));
    }

    @Test
    void aCheckGivesTypedValues() throws IOException {
        var price = new BigDecimal("90071992547409.93");
        String shop = "Café \"😀\"";
        Event event = payment(now).with("price", price).with("shop", shop).with("payee", (String) null);
        CheckResult checked = client.check("pay", event);
        assertEquals(new Result(event.id(), Status.SAVED, null, List.of(), false), checked.result().orElseThrow());
        assertEquals(OptionalLong.of(1), checked.getLong("tries"));
        assertEquals(Optional.of(price), checked.getDecimal("spend"));
        assertEquals(Optional.of(now), checked.getTime("first"));
        assertEquals(
                Optional.of(List.of(new Item(now, Map.of("price", price, "shop", shop)))), checked.getItems("latest"));
        assertEquals(OptionalLong.empty(), checked.getLong("payee_tries"));
        assertEquals(Map.of(), checked.incomplete());
        assertEquals(1, checked.schemaVersion());
        assertTrue(Duration.between(now, checked.at()).abs().toMinutes() < 1);
        assertThrows(NoSuchElementException.class, () -> checked.getLong("trys"));
        assertThrows(ClassCastException.class, () -> checked.getLong("spend"));

        assertEquals(Status.DUPLICATE, client.check("pay", event).result().orElseThrow().status());
        assertTrue(client.check("pay", payment(now).with("shop", "another")).incomplete().containsKey("shops"));
        CheckResult looked = Cluster.as("read").build().check("prüfung", keys, CheckOption.NO_SAVE);
        assertEquals(OptionalLong.of(2), looked.getLong("tries"));
        assertEquals(Optional.empty(), looked.result());
    }

    @Test
    void aCheckGivesDerivedFieldsPeriodsAndASecondHop() {
        String payee = UUID.randomUUID().toString();
        client.record(List.of(payment(now).with("card", payee).with("price", new BigDecimal("7.25"))));
        CheckResult checked = client.check("ring", payment(now).with("payee", payee).with("price", "1.99"));
        assertEquals(Optional.of(new BigDecimal("0.99")), checked.getDecimal("cents"));
        assertEquals(OptionalLong.of(1), checked.getLong("today"));
        assertEquals(Optional.of(new BigDecimal("7.25")), checked.getDecimal("payees_spend"));
    }

    @Test
    void aCounterGivesATotalForEachGroup() {
        client.record(List.of(
                payment(now).with("shop", "a").with("price", 1), payment(now).with("shop", "b").with("price", 2)));
        CheckResult checked = client.check("places", payment(now).with("shop", "a").with("price", 4));
        List<String> groups = checked.getItems("places").orElseThrow().stream()
                .map(item -> item.fields().get("shop") + "=" + item.fields().get("sum")).toList();
        assertEquals(List.of("a=5.0", "b=2.0"), groups);
    }

    @Test
    void aRefundCountsAtItsPaymentsTime() {
        Instant paidAt = Instant.ofEpochSecond(now.getEpochSecond() - 7200);
        CheckResult checked = client.check("refund", payment(now).with("amount", -7).with("paid_at", paidAt));
        assertEquals(Optional.of(BigDecimal.ZERO), checked.getDecimal("lately"));
        assertEquals(Optional.of(new BigDecimal(-7)), checked.getDecimal("earlier"));
        assertEquals(Optional.of(paidAt), checked.getTime("paid_at"));
    }

    @Test
    void aSetTakesEachElementOfAList() {
        CheckResult checked = client.check("cart", payment(now).with("skus", List.of("a", "b", "a")));
        assertEquals(2, checked.getLong("skus").orElseThrow());
    }

    @Test
    void eventsSetAndDeleteATablesRow() {
        CheckResult added = client.check("blocklist", payment(now).with("listing", "add").with("shop", "s1"));
        assertEquals("s1", added.getItems("listed").orElseThrow().get(0).fields().get("shop"));
        assertEquals(Optional.of(true), added.getBoolean("decline"));
        CheckResult removed = client.check("blocklist", payment(now).with("listing", "remove"));
        assertEquals(Optional.of(List.of()), removed.getItems("listed"));
        assertEquals(Optional.of(false), removed.getBoolean("decline"));
    }

    @Test
    void aBatchSaysWhichResultsToTrust() {
        client.record(List.of(payment(now).with("shop", "a"), payment(now).with("shop", "b")));
        List<CheckResult> results = client.checkBatch("pay", List.of(keys.with("card", "never seen"), keys));
        assertEquals(List.of(0L, 2L), results.stream().map(one -> one.getLong("tries").orElseThrow()).toList());
        assertEquals(List.of(true, false), results.stream().map(CheckResult::trusted).toList());
        assertEquals(List.of("shops"), List.copyOf(results.get(1).doubts().keySet()));
        assertEquals("card.shops", results.get(1).causes().get("shops").source());
        assertTrue(results.get(1).causes().get("shops").from().isPresent());
        assertThrows(LatelyException.class, () -> client.checkBatch("pay", List.of(keys), CheckOption.SAVE_AFTER));
    }

    @Test
    void plainQuestionsAreAnsweredUnderTheirNames() {
        client.record(List.of(payment(now).with("shop", "a").with("amount", 1L << 62)));
        Question about = Question.about("card", card);
        Question inHour = about.window(Duration.ofHours(1));
        Map<String, Question> questions = Map.of(
                "before", inHour.object("tries").excludeEvent(),
                "latest", about.object("latest").since(now).last(1),
                "seen", about.lastSeen(),
                "shops", inHour.object("shops"),
                "total", inHour.object("total"));
        Event event = payment(now).with("shop", "b").with("amount", 1L << 62);
        Answers answers = client.ask(questions, event, CheckOption.PARTIAL);
        assertEquals(OptionalLong.of(1), answers.getLong("before"));
        assertEquals(Optional.of(List.of(new Item(now, Map.of("shop", "b")))), answers.getItems("latest"));
        assertEquals(Optional.of(now), answers.getTime("seen"));
        assertEquals(now, answers.explain().get("latest").from());
        assertThrows(LatelyException.class, () -> answers.getLong("total"));
        assertTrue(answers.incomplete().containsKey("shops"));
        assertFalse(answers.trusted());
        assertTrue(answers.doubts().keySet().containsAll(List.of("shops", "total")));
        assertEquals("max_members", answers.causes().get("shops").code());
        assertTrue(client.ask(Map.of("seen", about.firstSeen())).trusted());
    }

    @Test
    void aCheckGivesConditionsAndReductions() {
        Event earlier = payment(now.minusSeconds(1)).with("price", new BigDecimal("0.1")).with("shop", "s");
        assertEquals(Optional.empty(), client.check("score", earlier).getBoolean("high"));
        Event event = payment(now).with("price", new BigDecimal("0.21")).with("shop", "s");
        CheckResult checked = client.check("score", event);
        assertEquals(Optional.of(true), checked.getBoolean("high"));
        assertEquals(Optional.of("2027-01-05T10:00:00Z"), checked.getString("reason")); // it only looks like a time
        assertThrows(ClassCastException.class, () -> checked.getTime("reason"));
        Answers shadow = checked.shadow().orElseThrow();
        assertTrue(checked.trusted() && checked.incomplete().isEmpty() && !shadow.trusted());
        assertEquals(OptionalLong.of(1), shadow.getLong("shops"));
        assertEquals("not_computable", shadow.causes().get("huge").code());
        assertEquals(Optional.of(new BigDecimal("0.1")), checked.getDecimal("median"));
        var total = new Item(now, Map.of("shop", "s", "sum", new BigDecimal("0.31")));
        assertEquals(Optional.of(List.of(total)), checked.getItems("by_shop"));
        assertThrows(ClassCastException.class, () -> checked.getLong("high"));
    }

    @Test
    void aCheckExplainsItsValuesIfAsked() {
        assertEquals(Map.of(), client.check("pay", payment(now)).explain());
        CheckResult checked = client.check("pay", payment(now), CheckOption.EXPLAIN, CheckOption.PRIMARY_ONLY);
        var tries = checked.explain().get("tries");
        assertEquals(Instant.ofEpochSecond(checked.at().getEpochSecond() - 3600), tries.from());
        assertEquals(Optional.empty(), tries.until());
        assertEquals("primary", tries.served().role());
        assertTrue(tries.served().position() > 0 && tries.took().toNanos() > 0 && tries.took().toMinutes() < 1);
        assertFalse(checked.explain().containsKey("payee_tries"));
    }

    @Test
    void aFieldHasOneTypeWhateverItsValue() {
        CheckResult checked = client.check("pay", payment(now).with("price", 100).with("score", 1e20));
        assertThrows(ClassCastException.class, () -> checked.getLong("spend"));
        assertThrows(ClassCastException.class, () -> checked.getLong("scores"));
        assertEquals(0, checked.getDecimal("scores").orElseThrow().compareTo(new BigDecimal("1e20")));
        assertEquals(new BigDecimal("100.0"), checked.getItems("latest").orElseThrow().get(0).fields().get("price"));
    }

    @Test
    void largeRequestsAndReplies() {
        String shop = "s".repeat(1000);
        client.record(Stream.generate(() -> payment(now).with("shop", shop)).limit(300).toList());
        List<Item> rows = client.check("rows", keys, CheckOption.NO_SAVE).getItems("rows").orElseThrow();
        assertEquals(300, rows.stream().filter(row -> row.fields().get("shop").equals(shop)).count());
        var tooLarge = List.of(payment(now).with("shop", "s".repeat(17 << 20)));
        assertEquals("too_large", assertThrows(LatelyException.class, () -> client.record(tooLarge)).failure().code());
    }

    @Test
    void aLongListHasTheItemsOfAShortOne() {
        for (var odd : Map.of(0.25, "Zürich", 1.0 / 3, "a\"\n", 1e22, "a\0b").entrySet()) {
            String key = UUID.randomUUID().toString();
            client.record(IntStream.range(0, 100).mapToObj(i -> {
                Event event = payment(now.minusMillis(i)).with("card", key).with("shop", odd.getValue().repeat(i % 3));
                return i % 7 == 0 ? event : event.with("price", BigDecimal.valueOf(i * 5 - 300, 2))
                        .with("amount", Long.MIN_VALUE + i).with("score", odd.getKey() * i).with("trusted", i > 30);
            }).toList());
            Question ledger = Question.about("card", key).object("ledger");
            Answers answers = client.ask(Map.of("short", ledger.last(64), "long", ledger.last(200)));
            List<Item> items = answers.getItems("long").orElseThrow();
            assertEquals(100, items.size());
            assertEquals(answers.getItems("short").orElseThrow(), items.subList(0, 64));
            assertEquals("a\0b".equals(odd.getValue()), !answers.toString().contains("columns"));
        }
    }

    @Test
    void noHandshakeCountsAgainstATimeout() throws IOException {
        var slow = Cluster.at(System.getenv("LATELY_SLOW_ADDR"), "read").timeout(Duration.ofMillis(750)).build();
        for (int i = 0; i < 4; i++) {
            assertEquals(OptionalLong.of(0), slow.check("pay", keys, CheckOption.NO_SAVE).getLong("tries"));
        }
    }

    @Test
    void aHostsNameMayHaveAnUnderscore() throws IOException {
        String addrs = System.getenv("LATELY_ADDR").replace("127.0.0.1", "lately_gateway");
        LatelyClient named = Cluster.at(addrs, "write").build();
        assertEquals(OptionalLong.of(1), named.check("pay", payment(now)).getLong("tries"));
    }

    @Test
    void manyThreadsGetTheirOwnAnswers() throws InterruptedException, ExecutionException {
        var callers = new ArrayList<FutureTask<Void>>();
        for (int i = 1; i <= 40; i++) {
            long amount = i;
            callers.add(new FutureTask<>(() -> {
                for (long count = 1; count <= 10; count++) {
                    Event event = payment(now).with("card", card + amount).with("amount", amount);
                    assertEquals(OptionalLong.of(count * amount), client.check("pay", event).getLong("total"));
                }
            }, null));
            new Thread(callers.get(i - 1)).start();
        }
        for (FutureTask<Void> caller : callers) {
            caller.get();
        }
    }

    @Test
    void aCheckThatSavesAfterwardsCountsItsEventOnce() {
        Event event = payment(now);
        CheckResult checked = client.check("pay", event, CheckOption.SAVE_AFTER);
        assertEquals(OptionalLong.of(1), checked.getLong("tries"));
        assertEquals(Status.PENDING, checked.result().orElseThrow().status());
        client.record(List.of(event));
        for (CheckOption read : List.of(CheckOption.PRIMARY_ONLY, CheckOption.ANY_FRESH)) {
            assertEquals(OptionalLong.of(1), client.check("pay", event, CheckOption.SAVE_AFTER, read).getLong("tries"));
        }
        Event late = payment(now.minusSeconds(3600));
        var failed = assertThrows(LatelyException.class, () -> client.check("pay", late, CheckOption.SAVE_AFTER));
        assertEquals("too_late", failed.failure().code());
        assertThrows(
                IllegalArgumentException.class,
                () -> client.check("pay", event, CheckOption.SAVE_AFTER, CheckOption.NO_SAVE));
    }

    @Test
    void aValueThatFailsIsNeverEmpty() {
        client.record(List.of(payment(now).with("amount", 1L << 62), payment(now).with("amount", 1L << 62)));
        var failed = assertThrows(LatelyException.class, () -> client.check("pay", payment(now)));
        assertEquals("overflow", failed.failure().code());
        assertEquals(Status.SAVED, failed.results().get(0).status());
        CheckResult checked = client.check("pay", keys, CheckOption.NO_SAVE, CheckOption.PARTIAL);
        assertEquals(OptionalLong.of(3), checked.getLong("tries"));
        assertThrows(LatelyException.class, () -> checked.getLong("total"));
    }

    @Test
    void oneBadEventDoesNotStopTheOthers() {
        var events = List.of(payment(now.minusSeconds(3600)), payment(now), payment(now).with("price", Double.NaN));
        var failed = assertThrows(LatelyException.class, () -> client.record(events));
        assertEquals("too_late", failed.failure().code());
        assertEquals(
                List.of(Status.REJECTED, Status.SAVED, Status.REJECTED),
                failed.results().stream().map(Result::status).toList());
        assertEquals(OptionalLong.of(1), client.check("pay", keys, CheckOption.NO_SAVE).getLong("tries"));
        assertEquals(List.of(), client.record(List.of()));
    }

    @Test
    void whatNoRetryCanMend() throws IOException {
        assertRefused("not_found", Cluster.as("write"), "no such/check?");
        assertRefused("forbidden", Cluster.as("read"), "pay");
        assertRefused("unauthenticated", Cluster.as("write").token("wrong"), "pay");
        assertRefused("unavailable", Cluster.as("write").ca(Path.of(System.getenv("LATELY_OTHER_CA"))), "pay");
        assertRefused("unavailable", Cluster.as("write").tls(null), "pay");
    }

    @Test
    void aNewAuthorityIsTakenUp(@TempDir Path folder) throws IOException {
        Path ca = Files.copy(Path.of(System.getenv("LATELY_OTHER_CA")), folder.resolve("ca.crt"));
        LatelyClient running = Cluster.as("write").ca(ca).build();
        Files.write(ca, Files.readAllBytes(Path.of(System.getenv("LATELY_CERTS"), "ca.crt")));
        assertEquals(OptionalLong.of(1), running.check("pay", payment(now)).getLong("tries"));
    }

    @Test
    void caChecksTheNameThatAllNodesShare() throws IOException {
        LatelyClient unlisted = Cluster.at(System.getenv("LATELY_UNLISTED_ADDR"), "write").build();
        assertEquals(OptionalLong.of(1), unlisted.check("pay", payment(now)).getLong("tries"));
    }

    private void assertRefused(String code, LatelyClient.Builder settings, String check) {
        var refused = assertThrows(LatelyException.class, () -> settings.build().check(check, payment(now)));
        assertEquals(code, refused.failure().code(), refused.getMessage());
        assertFalse(refused.failure().retryable(), refused.getMessage());
    }
}
