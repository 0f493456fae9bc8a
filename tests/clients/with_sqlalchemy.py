"""SQLAlchemy and pandas, over both psycopg drivers. It passes on PostgreSQL too."""

import sys
from decimal import Decimal

import pandas
import sqlalchemy
from sqlalchemy import CheckConstraint, Column, Date, ForeignKey, Integer, MetaData, Numeric, String, Table, func, orm
from sqlalchemy import select, text
from sqlalchemy.dialects.postgresql import ARRAY, JSONB


def reflection(engine):
    declared = MetaData()
    Table(
        "stock", declared,
        Column("store", Integer, primary_key=True),
        Column("sku", Integer, primary_key=True),
        Column("name", String(40), nullable=False),
        Column("price", Numeric(12, 2)),
        Column("on_hand", Integer, server_default=text("0")),
        Column("counted", Date),
        CheckConstraint("on_hand >= 0", name="never_short"),
    )
    declared.create_all(engine)
    with engine.begin() as connection:
        connection.execute(text("CREATE SCHEMA mart"))
        connection.execute(text("CREATE VIEW mart.cheap AS SELECT sku, price FROM stock WHERE price < 2"))

    inspector = sqlalchemy.inspect(engine)
    assert {"mart", "public"} <= set(inspector.get_schema_names())
    assert inspector.get_table_names() == ["stock"]
    assert inspector.get_view_names("mart") == ["cheap"]
    assert "stock" in inspector.get_view_definition("cheap", "mart")
    assert inspector.has_table("stock") and not inspector.has_table("cheap")
    assert [(c["name"], str(c["type"]), c["nullable"], c["default"]) for c in inspector.get_columns("stock")] == [
        ("store", "INTEGER", False, None),
        ("sku", "INTEGER", False, None),
        ("name", "VARCHAR(40)", False, None),
        ("price", "NUMERIC(12, 2)", True, None),
        ("on_hand", "INTEGER", True, "0"),
        ("counted", "DATE", True, None),
    ]
    key = inspector.get_pk_constraint("stock")
    assert (key["name"], key["constrained_columns"]) == ("stock_pkey", ["store", "sku"])
    assert [(c["name"], c["sqltext"]) for c in inspector.get_check_constraints("stock")] == [("never_short", "on_hand >= 0")]
    assert inspector.get_indexes("stock") == inspector.get_foreign_keys("stock") == []

    reflected = MetaData()
    reflected.reflect(engine)
    reflected.reflect(engine, schema="mart", views=True)
    stock, cheap = reflected.tables["stock"], reflected.tables["mart.cheap"]
    with engine.begin() as connection:
        rows = [{"store": 1, "sku": n, "name": f"item {n}", "price": Decimal(n) / 2} for n in range(10)]
        connection.execute(stock.insert(), rows)
        assert connection.scalar(select(func.sum(cheap.c.price))) == Decimal("3.00")
    with engine.begin() as connection:
        connection.execute(text("DROP SCHEMA mart CASCADE"))
    declared.drop_all(engine)


def models(engine):
    class Model(orm.DeclarativeBase):
        pass

    class Supplier(Model):
        __tablename__ = "supplier"
        id = Column(Integer, primary_key=True)
        email = Column(String, unique=True)
        terms = Column(JSONB)
        offers = orm.relationship("Offer", passive_deletes=True)

    class Offer(Model):
        __tablename__ = "offer"
        id = Column(Integer, primary_key=True)
        supplier_id = Column(ForeignKey("supplier.id", ondelete="CASCADE"), index=True)
        tags = Column(ARRAY(String))

    Model.metadata.create_all(engine)
    inspector = sqlalchemy.inspect(engine)
    assert [key["column_names"] for key in inspector.get_unique_constraints("supplier")] == [["email"]]
    assert [index["column_names"] for index in inspector.get_indexes("offer")] == [["supplier_id"]]
    assert [(key["referred_table"], key["options"]) for key in inspector.get_foreign_keys("offer")] == [
        ("supplier", {"ondelete": "CASCADE"})
    ]
    with orm.Session(engine) as session:
        offers = [Offer(tags=["tea"]), Offer(tags=["tea", "green"])]
        session.add_all([Supplier(email="a@example.com", terms={"days": 30}, offers=offers), Supplier(email="b@example.com")])
        session.commit()
        green = select(Supplier).join(Offer).where(Offer.tags.contains(["green"]), Supplier.terms["days"].as_integer() == 30)
        supplier = session.scalars(green).one()
        assert (supplier.id, supplier.email) == (1, "a@example.com")
        session.delete(supplier)
        session.commit()
        assert session.scalar(select(func.count(Offer.id))) == 0
    Model.metadata.drop_all(engine)


def frames(engine):
    frame = pandas.DataFrame({
        "sku": range(3_000),
        "name": [f"item {n}" if n % 7 else None for n in range(3_000)],
        "weight": [n / 8 for n in range(3_000)],
        "fresh": [n % 2 == 0 for n in range(3_000)],
        "seen": pandas.date_range("2026-01-01", periods=3_000, freq="h"),
    })
    frame.head(1).to_sql("frame", engine)
    frame.head(100).to_sql("frame", engine, index=False, if_exists="replace")
    frame.tail(2_900).to_sql("frame", engine, index=False, if_exists="append", method="multi", chunksize=500)
    read = pandas.read_sql("frame", engine).sort_values("sku", ignore_index=True)
    pandas.testing.assert_frame_equal(read, frame, check_dtype=False)

    query = text("SELECT fresh, sum(weight) AS weight FROM frame WHERE sku < :n GROUP BY 1 ORDER BY 1")
    assert pandas.read_sql(query, engine, params={"n": 4}).values.tolist() == [[False, 0.5], [True, 0.25]]
    with engine.connect().execution_options(stream_results=True) as connection:
        assert [len(chunk) for chunk in pandas.read_sql("SELECT * FROM frame", connection, chunksize=2_000)] == [2_000, 1_000]
    with engine.begin() as connection:
        connection.execute(text("DROP TABLE frame"))


for driver in ("psycopg", "psycopg2"):
    engine = sqlalchemy.create_engine(sys.argv[1].replace("postgresql:", f"postgresql+{driver}:"))
    reflection(engine)
    models(engine)
    frames(engine)
